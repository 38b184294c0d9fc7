# Where the time goes, with 400 servers and 24 boxes

## The question

One machine cannot say what 400 servers wait for, because they share its 32 cores with the boxes. On separate machines, is the on-sale bound by processors, by the network, or by waiting for hot keys?
The limit is the bare verbs on the same machines. The mark is half of that, with no failed call.

## The run

    scripts/bench-machines --me HOST --pool pool.toml --keeper HOST --loads HOST,.. --box-size 2G --preload-seconds 26 \
        library,depth=1 bare,depth=1 library bare library,keys=uniform cluster valkey

Commit 65a7ab53 ran `onsale-wide` in a closed loop: 400 servers on 24 guests of 8 cores, and 24 boxes on guests of 4 cores, on tmpfs. The routes ran in turn, three times, for 4 s after 2 s of warm-up. No fault was made, and no answer was wrong.

**This is the target's number of servers and boxes, but 2 million keys and not 2 billion.** Three copies of those would take about 8 TB with these values, and the guests had 1.1 TB together.
The guests' traffic goes through tunnels on their own cores. An idle round trip takes 2 ms, so no route can have goodput here. Their hosts were busy, and stole up to 63% of one guest's time.

**The limit** is measured, not computed: `bare` sends the verbs of an uncached, uncontended call to the same guests, with no protocol. Valkey has one copy and no persistence.

## The table

Lists have a figure for each run, and the worst is in bold. The other cells give the range over the runs. A latency is that of the median machine.

| | library, 64 in flight | its limit | library, 1 in flight | its limit | cluster clients, 64 | Valkey, 64 |
|---|---|---|---|---|---|---|
| thousands of calls a second | **414**, 488, void | 593, **540**, 563 | 24, 31, **21** | 58, 58, **31** | **68**, 195, 160 | 569, **559**, 610 |
| time, as a multiple of that round's limit | **1.4**, 1.1 | | **2.4**, 1.9, 1.5 | | **8.7**, 2.8, 3.5 | |
| failed calls, with the warm-up's | **225**, 3 | 0 | 0 | 0 | 0, 0, **282** | 0 |
| typical read, ms | 35–42 | 29–32 | 8–10 | 5–6 | 16–45 | 12–13 |
| slowest 1% of reads | 165–169 | 101–192 | 39–83 | 13–80 | 1,313–2,953 | 288–348 |
| typical write | 75–89 | 50–57 | 18–26 | 9–12 | 33–86 | 13–15 |
| slowest 1% of writes | 302–332 | 148–267 | 77–146 | 25–127 | 1,531–3,389 | 386–480 |
| **The preload,** s: half of the machines | 8.6–10.9 | | 8.5–12.8 | | 15.7–19.0 | 2.7–3.3 |
| 90% | 11.0–12.9 | | 10.0–16.3 | | 15.9–19.2 | 3.5–3.9 |
| the last | 16.0–16.7, and once not in time | | 12.4–21.8 | | 16.0–19.3 | 3.9–5.6 |
| **The sale,** s for 100,000 calls at each machine's rate: half | 4.8–5.8 | 3.8–4.3 | 74–109 | 39–74 | 12–35 | 3.9–4.2 |
| 90% | 6.0–7.6 | 5.5–8.0 | 95–155 | 54–95 | 13–39 | 4.5–5.0 |
| the last | 6.4–11.1 | 6.2–11.0 | 108–224 | 73–149 | 15–41 | 4.7–6.2 |
| **Servers' machines,** % of core time: our processes | 24–25 | 10 | 12–13 | 3–4 | 19–21 | 8 |
| all else, which is mostly the tunnels' sending | 15–16 | 18–19 | 12 | 11–15 | 14–17 | 17 |
| stolen | 9–15 | 12–15 | 8–9 | 6–11 | 7–13 | 7–12 |
| idle | 47–50 | 57–60 | 67–68 | 71–79 | 50–54 | 64–67 |
| **Boxes' machines:** our processes | 16–17 | 14–15 | 9 | 5–7 | 5–6 | 45–47 |
| all else | 35–37 | 33–35 | 34–35 | 21–30 | 14–16 | 29–31 |
| stolen | 7–9 | 9–13 | 7–9 | 7–16 | 6–11 | 7–10 |
| idle | 39–40 | 40–43 | 47–50 | 53–57 | 70–75 | 16 |
| exchanges with a box, for each call | 1.9 | 1.2–1.3 | 8–13 | 2.7 | | |
| the two slowest machines: % stolen | 23–43 | 21–45 | 20–35 | 19–44 | 1–57 | 17–49 |
| the median machine: % stolen | 5–11 | 7–11 | 5–6 | 2–7 | 3–5 | 4–7 |

No machine waited for a disk. The shares are the kernel's counters over the sale, and were not taken during the preload. A process's share includes its own system calls.
A run is void if a machine's preload was not done when the sale began. With uniform keys two were void, and the third did 357 thousand, with 35 failed calls.

## What it shows

- **The last machines were those whose hosts stole most.** Through the library, a machine's rate and its stolen share correlate at -0.89 to -0.95, and the bare verbs have the same tail.
- **Under load the library is within 1.4 times the limit, and the limit is the network.** Boxes use a sixth of their cores. The rest of a box's machine uses 1.2 to 1.4 cores with 1 in flight and with 64, at 45 and at 100 thousand segments a second.
  So the tunnels are probably full, though no profile of them was taken. Skew does not seem to be the bound: the one run with uniform keys was slower.
- **Servers that do little talk mostly about something else.** With 1 in flight a call needs 2.7 exchanges, and costs 8 to 13. The rest is about 200,000 a second, or 20 for each pair of a server and a box. Which periodic reads those are was not counted.
- **Cluster clients are furthest from the limit, and they wait.** Half of all cores are idle, no gateway uses 2 of its 8 cores, and the slowest 1% take 30 to 190 times the typical read. All machines end nearly together, which suggests one shared queue.
  It is [the connection to the gateway of the hottest keys](gets-through-a-gateway.md#the-cluster-clients-p99-of-seconds). 882a5aae did 167 thousand in one run afterwards, with 7,681 failed calls. Its other three runs were void.
- **The mark is missed, for calls failed with no fault.** In the library's worse run the longest wait of all 24 machines ended with an increment, so the hot counters are the suspect. The failed calls were not traced.
- **The preload takes about three to six times Valkey's,** and writes three copies.

## What to do next

1. Trace the failed calls and the cluster clients' queue, with latencies for each gateway. A box that loses half of its time to its host is a late box, and every call waits for one of those.
2. Cut the exchanges that do not depend on calls. They grow with servers times boxes.
3. Do not save cycles in the library for this shape. Its machines are half idle.
