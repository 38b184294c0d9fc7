# What a call costs beside a dead box, and why a cluster's rate halved

## The problem

One box of 24 was paused or lost at the peak. The whole pool's rate halved, all waiting calls stood at one gateway, and [on separate machines](four-hundred-servers.md#3-a-machine-is-destroyed) that gateway refused 30,000 calls.

It repeats on one machine, with `onsale-holds` in a closed loop, 100,000 keys, 12 boxes and round trips of 20 ms. The box with the busiest link is paused. The **share** below is the rate in the next five seconds, over that before.
With 32 servers and 64 calls in flight each, 815b8476 kept 0.65 through the library and 0.59 through eight cluster gateways. The gateways' p99 went from 1.5 to 3.6 s.

The fifth second was no better than the first, so it was no wait for the silent box. No link was full, and the gateways used a quarter of their cores. The time went into round trips, which the simulator counts exactly:

| round trips | with three boxes | with two, before | now |
|---|---|---|---|
| get of a state from before the fault | 2 | **9** | 2, and no CAS |
| a get's wait for its check, on a slow network | | up to 1.9 | under 1.5 |
| put, if two servers write in turn and the second follower is out | 4 | 11 | 9 |
| first put of a bucket whose primary is out | | 12, with the other changes | 11 |
| from one state of a hot bucket to the next, if the first follower is out | 3 | 10 | 6 at most |

A closed loop's rate is its calls in flight over their mean wait. So a quarter of the keys that wait three times as long leave two thirds of the rate, and hold half of the calls. No gateway need be overloaded for that.
Cluster clients fare worse, for a connection's replies come in order: each get waits for the slowest write before it.

## What was changed

1. **[Attestations](../crates/protocol/src/attestation.rs).** A get that hears two replicas could not tell a state that all three have had from one whose author has died, so it secured and noted each.
   Now the author leaves a word in the primary's scratch space. It rides on the next frame, so a healthy write costs one more verb of 20 bytes, and no frame.
   The model runs the rule, with a slot, a medium or a box that goes back. It loses a write if one follower is enough, or if the word names no rank.
2. **Checks overlap.** A server ran one check of a box at a time, and each waited for witnesses whose links keep their own time. The next now begins when the box has answered, or after a quarter of a slow round trip.
3. **A check gives the next securing its guesses.** It reads the notch and its notes anyway. Each wrong guess had cost a round trip.
4. **A bucket's turn passes on after the copy,** and not after the securing, the notes and the last check. Rivals on other servers could always build on such a state.
5. **A write that needs a step hands over its checks and both records.** That is each first write whose primary is out, and every write during a rebuild.
6. **Posters wait 14 round trips, not six,** before they take a server for dead whose bucket lacks a replica.

## What each gains

One build with switches, the library, 32 servers, links of 50 MB/s, single runs. Other programs disturbed the first two columns. Which box is the hottest key's primary differs from run to run, and that alone seems to be worth 0.05.

| share, and failed calls | first runs | second | on quiet cores |
|---|---|---|---|
| none of them | 0.71, 8 | | 0.71, 5 |
| 1 | 0.76, 2 | | 0.87, 1 |
| 1 to 3 | 0.86, 0 | | |
| 1 to 5, without 4 | | 0.77, 8 | |
| 1 to 5, without 5 and the quarter | | 0.80, 12 | |
| 1 to 5 | | 0.90, 0 | 0.81, 0 |

So attestations are the only change that these runs show by itself. The others are known by their round trips in the first table.

**A rebuild was worse than the loss.** With 64 servers and 128 in flight, a paused box left 0.84 and no failed call that began after it, but once the mender rebuilt it 450 and 130 calls failed, most of them posts that ended unknown.
The fourth change did not hold while a replica was moving in, and posters robbed the server that was so slow. With that mended, and the sixth, 7 and 53 failed. They were not timed apart.

## Where it stands

64 servers with 128 calls in flight each, and twelve gateways of one thread, whose cores were three quarters busy. Single runs, with the gateways' [overlapping turns](../crates/gateway/src/connection/overlap.rs) and the other work on hot keys.
The aim was 0.8, with no failed call. Failures include calls that were sent just before the fault.

| route | boxes | fault | thousands a second | share | failed |
|---|---|---|---|---|---|
| cluster, at ff6abfae | 12 | paused | 21.3, then 13.4 | 0.63 | 0 |
| cluster | 12 | paused | 37.3, then 24.2 | **0.65** | 0 |
| cluster | 12 | killed, and rebuilt from the third second | 42.5, then 26.5 | **0.62** | 0 |
| cluster | 24 | paused | 27.9, then 24.5 | 0.88 | 0 |
| cluster | 24 | killed and rebuilt | 29.1, then 21.5 | **0.74** | 0 |
| library | 12 | paused | 64.4, then 53.8 | 0.84 | **6** |
| library | 12 | killed and rebuilt, twice | 69.7, then 54.5; 73.0, then 52.2 | **0.78, 0.72** | **8, 61** |
| library | 24 | paused and rebuilt | 65.2, then 46.3 | **0.71** | **265** |

**So the aim is met only for cluster clients on 24 boxes, before the rebuild.** Cluster clients keep the same share of 12 boxes as before, of a rate that is nearly twice as high.
The library's failures are writes of the hottest keys, whose posts are not settled in two seconds.

## Three boxes on loopback

`onsale` with 300,000 keys and 16 servers on 32 quiet cores, for 3 s after the fault. Commits e9bde9d5 and 4b959c96, which has the first five changes, ran in turn.

| | before | after |
|---|---|---|
| no fault, closed loop, thousands a second | 1,879, 2,125, 2,156 | 2,323, 2,216, 2,047 |
| a box killed, the same | 878, 1,042, 1,008 | 1,055, 969, 950 |
| killed at 450,000 a second: the first second's p99, ms | 23, 34, 30 | 12, 9, 13 |
| the next two seconds' worst | 4.5, 3.9, 4.0 | **5.2, 4.9, 4.9** |
| a box 3 ms late: the first second's p99 | 10, 17, 24 | 7, 7, 12 |
| the next two seconds' worst | 5.0, 5.2, 4.9 | **5.4, 5.4, 6.3** |
| failed calls | 0 | **1**, in the second of a kill |

So the first second's p99 is under half, the later ones' is up to 1 ms worse, and two boxes still serve just under half of what three do. With so few keys, most gets soon met a noted state before too.
Which change costs that millisecond was not traced. The likeliest is the fourth, for a hot key's gets now meet a state that is not yet secured more often. **The aim of 4 ms is still missed.**

## Wrong guesses

- **That the gateway is overloaded, and should lose slots.** Its calls are slow on any gateway. And to spread a triple's slots would put a slow write into every connection's line, where now most have none. So the map of slots is unchanged.
- **That quicker gets would help cluster clients.** While a connection ran one turn at a time, the first three changes gained them nothing: 0.60 against 0.61.
- **That a profile would show what two boxes cost a processor.** No function of the pair's path has 1% of it.

## What stands in the way

**A write's tail.** After its copy it takes five round trips: raise the notch, note it, read it again, change the commit notes, and check. Where several servers secure one box, guesses fail and it is up to seven.
A hot key's command on a cluster connection waits for the fold before it and then for its own. Three gateways that share the lost box took 0.47 to 0.84 s for a get, where they had taken 0.10 to 0.29. These were thought through, and not built:

| idea | saves | why not |
|---|---|---|
| Send the raise in the copy's frame. | 1 | A box may group the two flushes, so an image could have the raise and lack the copy. |
| Note the lowest notch that is enough, not the highest that was seen. | 1, among many servers | It changes `Securing`, for a thirteenth of a write. |
| Change the commit notes beside the raise, and let the last check stand for the second read. | 2 | A note would then claim a loss of a state that was never secured, and close a sound bucket. It needs a new kind of note, and so a new format. |
| Let a get wait for the securing that its own server has under way. | 4, for a hot key's gets | Not tried. |

**A gateway on a starved machine keeps its slots.** On separate machines one whose host stole half of its time had round trips of 51 ms, collected all calls, and refused 17,000 with no box out.
It could give its slots up as one that is cut off does. But its round trips would then recover, and each change of the map [fails some clients' calls](cluster.md#load-built-and-taken-out). That was not built.

**A gateway that falls silent** holds its clients' calls until their own timeout. With the load generator's 5 s, the rate was a third for that long, and then 0.91 with seven gateways of eight.

**No attestation outlives its box's restart,** and nothing but a write leaves one. The scrub could put them back.
