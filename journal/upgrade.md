# Upgrading by copying keys

## The problem

The manual promised that a release reads the format before it, and that a pool is upgraded one node at a time while it serves. Format 6 replaces the map's fields, the
stamps, and then slots, heads and the agreement itself. To keep that promise, every node would have had to run two agreements side by side, and switch a live bucket from one to the other.
Format 4 had shown what happens otherwise: it was refused, and its users were told to export with a build that they might no longer have.

## Options

| | why, or why not |
|---|---|
| Nodes that serve both formats | The old agreement stays in the product for good, and the mixture needs its own proof. Not built. |
| Rewrite the regions in place | It needs no second disk. But a crash halfway leaves neither pool, and the tool must write the new format by itself, a second copy of the client. Not built. |
| Ship the old binary, and export and import | Two programs to install, and a third copy of the data. Not built. |
| **Decode the old files, and write through the present client** | It needs a stop and room for a second set of regions. The old files are never written, and the tool does not change when the new format does. |

A stopped pool needs little of the protocol. No view has to change and nothing has to be committed, so a bucket is the state of the highest rank among a quorum. If that state was never committed, its writes were in flight, and format 5 would
have finished them too. A pending transaction is aborted, as any writer could have done. This is a function of the files, so all buckets that ask for one decision get the same answer.

Format 4 differs in the map's fields, the size of two tables and three checksums. It cost about twenty lines, so it is taken too.

## Choices within

**Real machines.** A box could have served its old region read-only, over the verbs. That needs a mode in which a box is no member of a pool, and a second port on each machine. Files by path need nothing, and a box whose medium has no room
for two regions must copy the old one away in any case. The price is that one machine reads everything, three times. That has not been tried at scale.

**Doubts.** With two replicas left, format 5 refused a disk that was a copy, had not gone down with the others, or lacked a notch. The decoder does the same, from the files alone. It does not read the catalog,
so a box that a mender saw go down early counts as unwatched, where format 5 might have believed it. It does not compare a box that is set aside either: that is a page of rules, for a state that one start of the old release ends.

**Flipped bits.** At first the decoder undid them only in heads, since another replica has the rest. The random comparison then found a pool that format 5 served and the upgrade refused: one box had been killed early, and another had flipped bits.
So it also tries each bit of the first 9 KiB of a header, a list or a value.

**The switch.** The first design wrote a mark "compared", and any later run that found it moved the files. But the old release could be started in between, and its new writes would then have been replaced by the copy. So the
point of no return is the move of the first region, after which the old `up` does not start.

**The stage has its own secret.** It listens on the old ports, since the map names boxes by address. With the pool's secret, a program that kept trying to connect would have been told that keys are absent.

**A full pool.** The kept pool that was filled until it refused puts (6,905 keys, 12.9 MB in boxes of 16 MiB) did not fit in boxes of the same size: one key was left over. An estimate of the room needed would go stale with each format.
So the upgrade tries the same size, and then a quarter more.

**No resumption.** A run that was killed copies from the start. To go on would need proof that the old pool had not served meanwhile.

## How it was checked

Besides the kept pools, by a random comparison with the release build of 0f18815. Eight clients wrote strings, hashes, deadlines, deletes and transactions of up to 300 tags, and recorded each answer.
Meanwhile a box was killed, frozen, restarted, emptied or drained, and then all nodes were killed in a random order. Then one region was removed, emptied, put back to an earlier image, or given runs of zeros or 3,000 flipped bits.
The upgrade, which was itself killed at random, had to give each key its last acknowledged value or one in flight, tear no transaction, and agree with what the old build answered from the same files.

There were 175 runs, with some hundreds to 3,500 keys each. 25 had no fault but the kill, and were aimed at a doubling, and at least 18 ended amid a move or a rebuild. No key was wrong or differed.
Both builds refused two pools, which had two boxes of a key out. The upgrade alone refused one, the one with flipped bits above. Its seed passed after the fix, though a seed does not fix the timing.

Six mistakes were planted in the decoder, and the tests of the kept pools found each: every intent applied, none applied, an unborn child read alone, ranks ignored, stamps ignored, and no bit restored.

The largest pool had 31,641 keys of 300 bytes in three boxes of 1 GiB. It took 23 s and 37 MB, in a development build on four cores of a machine with a load of over 60. On those cores the old build had taken 40 s to write the keys.
Speed has not been measured on a quiet machine.

Format 5 refused a tag's 257th key and its ninth MiB, so none of its tags is past the limits at which a tag overflows. A kept pool has four that are at them.
