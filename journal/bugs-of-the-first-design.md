# The bugs of the first design

This is the list that led to [the new recovery](recovery.md). It keeps the words of its time: the *arbiter* is now the primary, *levelling* is
catching up, the *shelf* is the free list, a *reign* is a term, a *chair* is a session, and the *relay* is combining.

By the fault runs. All are fixed, and none had given a wrong answer.

| what happened | why |
|---|---|
| With meta down and the shelf empty, puts waited out their deadline and said `Unavailable`, not `Full` | They waited for space on one box after another, and then forgot what for. |
| 300 servers on one counter took 10 swaps an increment, and some waited 7 s | Each backed off by itself. They now share one back-off, and a relay. |
| A get of a hot key cost 2.5 to 4 times as much | Once the bucket's view had moved it seems to have kept hearing the arbiter, whose state is seldom committed. |
| When a rack of servers died, up to 5% of puts were refused as full on a nearly empty pool | Their leases held up two sweeps in a row, which a server could not tell from a full pool. |
| The same after connections broke | Meta waited each time for its own old lease to fall silent. |
| No standby took over from a mender that reached etcd but not the boxes | It kept renewing its lead. It now resigns. |
| In a long drought nearly every put waited 1.5 s to be refused | A shelf known to be empty was waited for again. |

On separate machines. None had given a wrong answer. [earlier-scale.md](earlier-scale.md) has the runs since.

| what happened | why |
|---|---|
| Writes starved on a pool that was 90% free | A refill of space lasted for too few round trips. |
| After all boxes restarted under 400 servers, no mender was elected | The servers' reconnections crowded it out. |
| Gets of a hot key missed their deadline, with no fault | They queued behind their own server's writers. |
| A box's 50 ms of delay reached the p99 | An allowance for far boxes also covered slow ones. It is gone. |
| Hot writes that timed out said `Full` | The error named the last obstacle, however brief. |
| A rebuild did 540 keys a second, and some keys waited two minutes after a power loss | The mender levelled one partition at a time. All now share one window. |
| After a power loss every round of levelling ended in an error | Its steps were given up because their partition had no votes. |
| 1.2% of writes failed at the Zipf peak | Conditional puts waited for a swap that they did not need, and busy servers did not use the relay. |
| After a standby meta took over at peak load, writes were refused for 7 s | It swept 24 boxes at its gentle pace. |

By reading the code. All are fixed.

| what could happen | why |
|---|---|
| **A wrong answer:** a scan or an export missed a key that was present throughout | It believed a delete that was not committed, both in listing a bucket and in skipping an empty one. |
| **A wrong answer:** a value that had been read was dropped by a view change | A repair whose swap won unanswered was tried again, and overrode a promise that the replica had made since. |
| **The same** | Two replicas resumed without grace, while a deposed leader was still levelling one of them. |
| **A lost write:** an increment was acknowledged, and never applied | Its writer, in doubt and one map behind, took a rebuilt arbiter's states for descendants of its own. |
| **The same** | The arbiter's head was damaged, and was levelled along with two restarted followers, which the writer could not tell. |
| **A lost write:** a committed increment was undone | A disk from just before a repair had a good stamp, and brought back another state of the same rank. |
| **A wrong answer:** a read returned the value of a conditional put that had lost | One flipped bit in a held segment's word made the sweep shelve it. Two rivals wrote at one address, and the loser's record passed for the winner's. |
| **A lost write:** a put was acknowledged, and its key stayed `CORRUPT` | It had the same bytes as the damaged value, so it shared that blob instead of writing its own. |
| **A lost write:** two increments both answered 1 | A disk from just before a rejoin that replaced a damaged head had a good stamp. |
| **The same** | The mender lost its chair on that box just then, so the box missed the stamps, and was activated all the same. |
| **A wrong answer:** the loser's record passed for the winner's again | Compaction took a held segment whose word was noise, and so hid the damage from the sweep. |
| **A hang:** while one box's disk hung, no other box rejoined and nothing was rebuilt | That box still greeted, so it counted as back, which ended every reign at once. |
| **A wrong answer:** a stale read with all three boxes up | One broken connection of the mender counted as a box's absence, and an old disk with a good stamp resumed unlevelled. |
| Two different maps were shown under one version, although recovery was set to wait for every box | An election made a rolled-back label count again, and left its old map in it. |
| A move wiped a replica that voted, and two partitions shared its array | Two flipped bits made that array look free. |
| A move left its partition with one voter | The old replica was retired although a source had died since the bulk copy. |
| No mender could be elected while one box ran on another pool's disk | That pool's map had the highest term. |
| **A lost write:** a box answered a flush of bytes that its disk did not have | It was restarted after a failed sync, and Linux still had the unwritten pages in its cache, as clean. The test needs root: `cargo test -p ppool-membox -- --ignored`. |
| **A lost pool:** the slower of two `init`s formatted boxes that had begun to serve | It found them empty before it had fenced the other out. |
| A mender never let a box back in, after all boxes were emptied and formatted anew | It kept its server of the pool before. |
| A get was refused with two of its three boxes up | One follower's silence hid an abandoned view change on the other. |
| A panic in an `update` closure blocked its bucket on that server for good | The task died while it held the bucket's turn. |
| An increment ended unknown although nothing had been sent | The relay chose a connection that was already broken. |
| A write ended unknown on a healthy pool | It built on its own last write, cached for longer than view changes are remembered. |
| A write with a 10 ms deadline took 75 ms | It made way for a crowd before its first step, and only a step woke the idle pulse. |
| A gateway took 3 GiB under `--memory-mib 128` | One step made the replies of many folds before any was charged. |
| A panic in `Client::run` ended the client, and `KEYS` could hold a thread | The executor neither contains panics nor rations a task, as tokio had. |

By the simulator. All are fixed, and none had given a wrong answer.

| what happened | why |
|---|---|
| A replica lagged for ever | The scrub's copy lacked space on one follower, and the other's success hid that. |
| An intact box was marked blank, which with one flipped bit elsewhere lost a bucket | Its stamp was looked up through a connection that had broken meanwhile. |
| No mender could be elected after adding a box, a lost disk and a power loss | The new box counted in majorities before it had a label and a stamp. |
| The same after draining a box | The election wanted a majority of the former members, but never asked the one that had left. |
| One flipped bit stopped a bucket from ever committing again | It hit the only copy of an uncommitted value, on which every later write built. |
| Space stayed lost after two flips in one word | The array table was read once in a reign, and never corrected. |
| A large bucket never rejoined | The heap overestimated how tightly extents of mixed sizes pack, and so never took enough. |
| A call spun just before its deadline | Each pause was cut to half of the time left. |
| A bucket with one damaged head became unreadable for good | A rebuild or a drain gave up another replica whose box was only away. |
| Two different maps were shown under one version | A box was rolled back to before its term's first stamp had been noted elsewhere. |
| The same, although recovery was set to wait for the third box | The election did not wait. |
| A get ended 10 ms after its deadline | Its wait for space did not look at the deadline. |
| A box stayed out after two flipped bits | Its label's pointer then named another format. |
| A box stayed out after a rollback | Its old label had another place in the map, or was from just before the map named it. |
| A power loss could have left a hint that lied about its head | A torn hint was void, until the next swap put one of its words back. |
| A replica lagged for ever behind an abandoned view change | What it lacked was also charged to the two full boxes that had it. |
| A bucket was lost to one flipped bit and a drain | The draining box was given up after the rebuild delay. Now only `--lost` does that. |
| A partition stayed at two replicas | Its blank replica was on a draining box, and no other had room; or on a full box, and was never tried elsewhere. |
| `status` called a box unreachable | Dead servers had every lease slot. |
| `check` gave up, or reported a leak that was none | Its lease was revoked, or it dozed through grace after grace; a segment was freed, filled alike, and got its old word back. |
| A move's first copy went to a box that had left | The mender's own server was some maps behind, and a new box had that box's id. |
| A segment stayed lost until its server stopped | Its word was damaged while it was given back, and was then whole again. |
| A move that did not fit kept its target full | It was tried again at once, on the same box. |

## A million seeds

Seeds 0 to 999,999, each time. Any change of the code changes what a seed does, so most causes also got a script.

| commit | failed | how |
|---|---|---|
| 6701f4a | 9 | Two maps under one version, a late get, and boxes that stayed out. |
| 5b43288 | 4 | A replica lagged, a box stayed out, and `status` and `check` each raised a false alarm. |
| 99c5f45 | 23 | 17 lost a bucket to a drain and a flipped bit, which the first two runs had excused. One pool stayed at two replicas. The checker gave up on 5, or had not ended after 90 s, which also cut short 1,000 seeds around them. |
| 7191d02 | 2 | One pool stayed at two replicas. In the other the test was wrong: a late put filled a bucket after it had been emptied. |
| a97ca68 | 2 | A move's first copy went to a box that had left. One segment stayed lost after a bit flipped twice. |
| 4e41b13 | 0 | |
| **9528655** | **0** | No seed is excused from healing, unless it damaged several boxes. Callers abandoned 4 million calls. |

None showed a wrong answer. The causes are above, and all are fixed. A clean million proves
less than it seems to: the wrong answers and lost writes that were found by reading had survived several.
