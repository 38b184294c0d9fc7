# Writes of hot keys: keeping a crowd from racing

**Problem.** With the gets cured, the writes of the hottest keys still failed: 64 servers with 128 calls each, behind links capped at 12.5 MB/s, with round trips of 20 ms.
And on loopback, 300 servers on one key stalled for up to 1.9 s with no fault, at half of the rate of 882a5aae or less.

## Where the time went

We logged each attempt and each letter of the hottest buckets. While one server serves, a state takes 130 to 200 ms and a letter about 350. Nothing fails. Each burst of failures began with one slow state, and then fed itself:

1. **The server ran out of room.** A refill began with 16 KB left, which is three round trips of its writing. The target never grew, for one whole segment lasted long enough.
2. **After a third of their time all posters raced at once,** and each read all letters. They robbed the server, and then each other.
3. **One slow letter ended the posting.** A write was posted only with 1.5 times the *longest* recent wait left. So the next ones raced and claimed the bucket, at 300 ms for each turn.
4. **Each server counted the leases on the hottest box,** 40 KB each, just as its key got hot. So the log opened only after a second.

On loopback the boxes' processors were the limit. Each waiting write looked in every round trip, and the one server that could make progress queued behind 300 looks. The long stalls were those of [a sign without a server](bugs/posts-wait-for-a-dead-server.md), and of the herd in 2.

## What each change gains

The machine was shared with builds, and these are single runs. A run either tips over or does not, so small differences mean nothing. The switches are in commit fc517f1e.

| the sale behind capped links, with the gets cured | thousands a second | failed calls |
|---|---|---|
| heirs, two meeting places, lanes of 19 KiB that are waited for, and only the server reads letters | 56.2 | 93 |
| and no herd, room by the rate of writing, and posting by the mean wait | 56.2, 56.3 | 3, 2 |
| and the count of leases on any box | 57.0 | 0 |
| and pauses between looks | 57.3, 59.3 | 0, 0 |

| the same in the simulator, for 3 s: a write is posted while it has | failed calls |
|---|---|
| 1.5 times the longest wait, and 24 round trips | 88 |
| 2.5 times the mean wait | 320 |
| twice the mean wait | 3 |

| the simulator with links of 7 MB/s, for 4 s | failed calls | thousands a second |
|---|---|---|
| 1.5 times the mean wait (kept) | 730 | 33.7 |
| a quarter of the timeout, whatever letters take | 909 | 33.6 |
| without room by the rate of writing | 600 | 32.7 |
| a late write is refused at once | 777 | 34.0 |
| an heir after ten round trips, and not six | 656 | 33.7 |
| racers read the letters while the sign is down | 962 | 31.7 |

| one key on loopback, one call for each server: thousands a second (exchanges a call) | 882a5aae | without pauses | with |
|---|---|---|---|
| 300 servers increment | 32.5 (4) | 6.3 (12) | 30.9 to 49.1 (3) |
| 300 put | 22.7 (10) | 7.5 (25) | 21.9 to 30.3 (8) |
| 300 put and delete | 11.0 (19) | 8.9 (18) | 24.4 to 29.3 (6) |
| 32 increment | 34.1 (5) | 14.1 (11) | 31.2 to 38.4 (4) |
| 8 increment | 14.1 (10) | 15.6 (10) | 12.9 to 22.4 (4 to 7) |
| 32 put, which only the last column posts | 25.1 (12) | 16.1 (19) | 24.1 to 28.5 (5 to 11) |

A poster first looks after three quarters of its least recent wait. No pause and its look take longer than 1/128 of the timeout, so distant boxes get none.

## Wrong guesses

- *Only the server needs to read letters.* Among twelve servers with a hundred warm counters, winners seldom have a next state, and three tests of overload failed. So in a small pool every racer reads them, and in a large one whoever has its turn.
- *One rule for when to post suits all pools.* By the mean wait, twelve overloaded servers had 6.4% unknown outcomes, and not 3.9%. There a race is a real alternative, so they keep the cautious rule.
- *The second board can be waited for like the first.* With one frame in ten late, 4.1% ended unknown. With one round trip at most it is 3.1%.
- *A crowd of puts is better off without a log.* 300 servers then did 8 thousand a second, and 27 with it. Longer watches for being absorbed gained under a tenth (commit eed57689).
- *A pause of 15 ms costs nothing.* With twelve overloaded servers and round trips of 10 ms it cost an eighth of the calls, and over six seeds 61 ended unknown. With the round trip counted in, 20 did.
  With all posters of a small pool racing after a third of their time, as they used to, 7 did. ff6abfae had 5.
- *Idle servers should post their puts in any pool.* Among 300 a get then took 6.6 to 7.1 exchanges, and not 5.9 to 6.3. So only those of a small pool wish for that reason.
- *A starving put of a small pool is best posted soon.* Among 24 busy servers whose deadline has 130 round trips, the longest wait of a run was up to 123 after four lost races, up to 133 after eight, and up to 93 after ten, on 16 to 20 seeds each.
  With four and with eight, one run had failed calls. So it is now ten. Such runs are too rare for these seeds to prove that they are gone, and their cause was not traced.
- *More puts should be posted, and fewer absorbed.* With 32 a state in place of 8, 300 servers did 15.5 thousand, against 21.9.

## What stands in the way

- **The simulator's sale still has a few failed writes,** where the real processes had none: 38 and 12 of about 180,000 calls, on two seeds. Its slowest 1% of deletes take 1.7 s. They were not traced, but much of it is the cold start.
  If the leases are counted ahead, a put wishes after its first loss, posting lasts a sixth longer and the server heeds claims only at every fourth state, four of five seeds have none, and one has 7. That was not tested further, and is not kept.
  To post a put at once when its server has a letter open, and not wait for it to be absorbed, gave 79 and 70.
- **Links of 7 MB/s.** A round trip to the hottest box then takes 60 to 100 ms, so the deadline has some 25. A letter takes seven, and waits as long behind its server's last one. A put may first wait eight to be absorbed. About 700 writes still fail, a part of them unknown.
  It would take a second open letter for each server and bucket, or fewer calls in flight.
- **Two to eight servers that only put** do 8 to 18 thousand a second, against 13 to 26 at 882a5aae. That came with [the later base for absorbing](superseding.md), which halved the rate. Only a state with a log can say that its put cannot be given up, for the summary has no bit left.
- **300 servers that mostly get, or get and put on a condition,** do 27 and 11 thousand, against 39 and 16. A get beside a write under way looks again without a pause.
