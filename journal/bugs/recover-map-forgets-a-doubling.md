# `recover-map` lost the keys that a doubling had moved

**How it showed.** The only label that was left was that of a box which had been out while the index doubled. Under the new map the keys that had moved read as absent.

**Cause.** The new map had the old levels, so calls went to the parents, which had dropped those keys.

**Fix.** The first two replicas of each partition are searched for children that were written, by `recover-map` or, if their box comes back later, before it is let in.
The partition then gets that level, as still splitting. `mender/src/boxes/forgotten.rs` has the argument.

**Test.** `a_recovered_map_finds_the_keys_that_a_forgotten_doubling_has_moved`, `a_forgotten_doubling_is_found_on_boxes_that_come_back_later`.

**Cost.** Format: a byte for each partition in the map. `recover-map` reads the added slots of each partition that has not doubled. If the forgotten maps both moved a replica and
doubled its partition, the box that it left must be stopped first, or the partition is refused.

**Not taken.** Going by the boxes' level words alone: a box is widened before any of its partitions splits, and some may be two levels behind.

## What an attack on the fix found

| the hole | the fix | the test |
|---|---|---|
| A box that was frozen during the recovery, and had not restarted, served again without a search. The moved keys read as absent. | The new map forgets the boot of each box that it has not searched. | `…on_boxes_that_were_only_frozen` |
| The search stopped at the first level without children, though a replica may miss one doubling and take part in the next. | It goes from the top. | `…behind_one_that_has_left_no_trace` |
| One word of noise in 2^15 passed for a child. That can end a doubling whose children are unborn. | A head without a summary counts only by its record. | `noise_does_not_pass_for_a_forgotten_doubling` |
| A second recovery trusted the searches of the first, though the index may have doubled since. | It searches every replica again. | `a_second_recovery_searches_every_replica_again` |

The first costs those boxes a catching up, and the third a read for each such head.

## Two recoveries from one map

**How it showed.** A child was on one replica only. The first recovery searched the other two, gave the doubling up, and the parent took writes. Every map
after its own was then lost too. The second searched the replica with the child, took the doubling up, and the child hid those writes.

**Cause.** What a recovery made of a doubling depended on which two replicas it searched.

**Fix.** A doubling is *announced* before any child is born or gets keys: a node that has not yet seen a committed child of it first commits an empty, unborn one.
So any two replicas show a doubling that has keys, and one that only the third shows may be given up or taken up alike. That holds for any number of recoveries.
Damage that hides the announcement is [dealt with below](#what-was-not-seen-was-taken-not-to-be-there).

**Test.** `a_second_recovery_does_not_take_up_a_doubling_that_the_first_has_given_up`, `a_second_recovery_may_take_up_a_doubling_that_has_no_keys`.

**Cost.** One more write for those splits of a partition that a node begins before its first has been committed.

**Not taken.** Counting a child only if two replicas show it needs the third box. A level in each state needs bits that a folded head and a summary do not have.

## A forgotten move

**How it showed.** The new map named the boxes that a replica had left. Its keys were refused, or lost their latest writes, though the boxes that it had moved to were up.

**Cause.** Only the map told a finished move from an abandoned one, and which position it was for.

**Fix.** When a move has ended, the mender writes a *deed* for the new array: its position, and the generation. `recover-map`, and later the mender that lets a box in, gives each position to the
array with the latest deed from a forgotten generation. It counts as a replica that has restarted. `mender/src/boxes/deeds.rs` has the rules.

**Test.** `a_recovered_map_finds_the_replicas_that_forgotten_maps_have_moved`, `forgotten_moves_are_found_on_boxes_that_come_back_later`,
`a_recovered_map_serves_nothing_from_replicas_that_were_left_behind`, `a_map_is_not_recovered_behind_the_back_of_a_box_that_forgotten_maps_have_added`.

**Cost.** Format: a word for each array, and a byte for each partition in the map. Two writes for each move, and a read whenever the array table of a box that has been moved to is looked over.

**A second recovery forgot it again,** if the array had come back only after the two others, and the map that was left did not know of that. Its deed was then older than that map, so the
partition's keys were refused unless both other boxes were up. Now a deed that has been followed is written anew, once. Test: `a_second_recovery_finds_a_move_that_was_followed_late`.

A box that the forgotten maps have added is not taken into the new one, which knows neither its rack nor whether its place is free. If it has deeds, the command names it and refuses until it is stopped.

## What was not seen was taken not to be there

**How it showed.** Gets answered with older values, or found nothing, in three cases. The boxes that replicas had moved to were down. A move had no deed, because its mender had died or the word was damaged.
Or the only child that a searched replica had was damaged.

**Cause.** A box that is down counted as one without heirs, an array without a deed as an abandoned move, and a damaged slot as a child that was never written.

**Fix.** Each of those now counts as unknown. `mender/src/admin/evidence.rs` has the argument.

| what is unknown | what happens | the operator's way out | test |
|---|---|---|---|
| A box of the map or of the pool file is down, or has an old or empty disk. | The command refuses and names it, unless it has a replica of every partition once the heirs have their positions. | `--lost` | `replicas_that_were_left_behind_do_not_serve_while…` |
| Only the stamps of boxes without labels tell of an added box. | It refuses. | `--lost` | `a_map_is_not_recovered_behind_the_back…` |
| An array has moved, and has no deed that can be followed: a *stray*. | The partition's boxes get the doubt `Superseded`. So all three are heard, of which at most one is stale. The stray is kept until then. | `trust-disk` | `…_to_a_move_whose_mender_died_as_it_ended`, `…_whose_deed_is_damaged`, `an_operator_ends_the_wait…` |
| An array's word is wiped or damaged, and its deed, of a forgotten map, fits some replica. | It is a stray. A wiped word used to pass for a free array. | `trust-disk` | `…_to_one_word_of_a_table_of_arrays_that_is_wiped`, `…_have_lost_their_owner_words` |
| A partition has two strays. | It refuses. | `--lost` | `a_map_is_not_recovered_if_several_moves…` |
| An array has no sound word, and its slots are neither blank nor marked as freed. | As if the box had a stray of each partition that it lacks. | `trust-disk` | `…_to_a_table_of_arrays_that_is_wiped` |
| A slot is damaged, at a level above any child that was found. | That box gets the doubt, and the search goes on to the third replica. | `trust-disk` | `…_its_only_child_is_damaged…`, `…_comes_back_later_with_a_damaged_child` |
| A level word is damaged beyond its three copies. | The box counts as an old disk. | `trust-disk` | `…_though_a_box_has_lost_its_level` |
| A level word is wiped, or has gone back. Where the slots of a higher level would be, there is a sound state of a forgotten generation. | The same. So the search reads those places on each box. | `trust-disk` | `…_though_a_level_word_is_wiped` |

**Cost.** Format: a fourth kind of doubt, which only a recovered map has. With more than three boxes, the operator must name each that is gone. A doubt is about a whole box, so its other partitions wait for
their third boxes too. A move that was under way when the maps were lost is a stray.
An array that was freed keeps its deed, so it is a stray too, unless a later deed for its position has been followed.

**What failed.** A box without its level was first only doubted. It then counted as searched and too narrow, which kept out the box that had the child.
The search behind a level word of zero first took one replica and one slot at a time. A mender that cannot be elected tries again within 100 ms, and so ended the command's sessions in each of its attempts:
`status_names_damaged_labels_and_the_command_that_makes_a_new_map` failed 11 times in 12. It now skips blank slots, and reads several replicas at once.

**Not taken.** Writing the deed before any box shows the map closes one case of the seven. A stray cannot simply take its position, for it may be half filled. So a write that only a stray and a box which never
returns have is given up by `trust-disk`.

## Words that look sound when they are wiped

**How it showed.** Gets answered with older values, or found nothing, in five cases. Each test failed before.

| case | test |
|---|---|
| An heir's owner word and its deed are both wiped, on a box that has other arrays. | `…_an_owner_word_and_a_deed_that_are_both_wiped` |
| The map that is left has the move under way, and only the owner word is wiped. | `…_to_a_move_under_way_whose_owner_word_is_wiped` |
| Several heirs of one partition have lost their whole tables. The replicas that were left behind then agreed with each other. | `…_have_lost_their_whole_tables` |
| A level word is wiped, and the only children are at level 2. | `…_though_the_first_has_left_no_trace` |
| A level word has gone back from 2 to 1. | `…_behind_a_level_word_that_has_gone_back` |

**Cause.** Zero is a sound value of an owner word, a deed and a level word. Each was believed unless some special sign spoke against it.

**Fix.** None of them is believed when it says that nothing is there. The slots must say so too.

- An array without an owner is free only if its slots are blank, or the first has the mark that the mender now leaves when it frees an array or formats a box. Otherwise it is a stray of every partition
  that may have come there, and counts towards the two that make the command refuse.
- Each replica is searched at every level that its box has room for.

The mark also ends a needless doubt: a box whose last replica had left passed for one whose table was wiped (`arrays_that_were_freed_do_not_pass_for_strays`).

**Cost.** Format: the mark, in a slot that nobody else reads. Without it an array is doubted, so an earlier pool loses nothing. One more write when an array is freed.
The search reads the arrays that were never used, and each replica's share of up to a third of its box. That takes time in proportion to the box, also when a mender lets one in that has come back later.
An array whose mender died while filling or freeing it is doubted until it is used again. If two boxes have one, the command asks for `--lost`, which for a box that runs only means that its strays are ignored.

**Not taken.** A level word that is not zero at level 0 would spare most of the search, but does nothing for one that has gone back. Going by the generations in a free array's slots cannot tell an heir from a move that was abandoned.

## An owner word that has gone back

**How it showed.** Gets answered with older values. The word of an heir's array named the replica that had been there before, with or without that one's deed.
Tests, which all failed before: `…_to_an_owner_word_that_has_gone_back`, `…_and_a_deed_that_have_gone_back`, `…_that_names_an_earlier_partition`.

**Cause.** A sound word was believed, so the heir passed for a replica that had been left behind.

**Fix.** The slots must bear the word out. An array that has no state of its owner's partition counts as one without an owner. One that has no position, and has a state of a forgotten generation, is a stray.

**Cost.** A replica that a forgotten map has really left behind is a stray too, if it took a write under those maps and has not been freed. Its partition then waits for all three boxes, and with two such the command asks for `--lost`.
The command reads those arrays through, and the first slots of all others.

**Not taken.** Sparing an array whose states are no later than the deeds that were followed passes the same tests. But the old owner's heir may have moved again after the hidden one's last write.

## An array that has gone back to its mark

**How it showed.** Gets answered with older values. An heir's owner word and deed, which share a sector, had gone back, and so had its first slot. Each test failed before.

| the words name | the first slot is | test |
|---|---|---|
| nobody | the mark of a freed array | `…_that_has_gone_back_to_its_freed_mark` |
| an earlier replica of the same partition | the mark | `…_to_a_freed_mark_behind_an_owner_word_that_has_gone_back` |
| another partition | a state of that partition | `…_whose_first_slot_bears_out_an_earlier_partition` |

**Cause.** One slot spoke for its whole array.

**Fix.** The mender marks every slot of an array that it frees, and of the used arrays of a box that it has formatted. The command reads every array through, and takes it for a stray of any partition that may have come there if

- it has no owner, and a slot of its first level is neither blank nor marked;
- it has an owner, and a slot of its first level is marked, or is another partition's;
- or the place of any later level has a forgotten state of a partition that is not its owner (`…_that_has_gone_back_but_for_its_children`).

`large_arrays_that_were_freed…` and `arrays_of_a_box_that_was_formatted…` show that the marks spare those arrays the doubt.

**Cost.** Freeing an array takes as many writes as filling it. On a box that lacks some partition, the command reads all arrays and up to a third of the heap once more.
No new bytes: an array that has only its first mark, from an earlier build or a mender that died or lost the box meanwhile, is doubted until it is used again.

**Not taken.** Reading on behind a single mark for a forgotten state, or putting a generation into the mark, misses an heir whose only new write was in the sector that went back.

**The marks held up rebuilds.** A box that comes back after its replicas have been rebuilt frees its whole index, which is tens of GB on a box of 1.5 TB. The duty that marked it also begins and abandons moves, and replaces voters.
So a second box that died meanwhile was not rebuilt until the last mark (`marking_freed_arrays_holds_up_no_rebuild`). The mender now marks for one spell of its patience in each round, and an array that is used again first gets no mark (`an_array_that_is_used_again_between_two_turns…`).
The marks go through the mender's session, so a deposed mender's are refused (`a_deposed_mender_marks_no_replica`).

## Arrays that were never marked

**How it showed.** A tester of the operator's tools added a box under an earlier build, upgraded, and later lost most voters. `recover-map` refused, and asked to give up two sound boxes, though no map had been lost.

**Cause.** Only the session that has freed an array marks it. An earlier build left no marks, and neither does a mender that dies or loses the box in between.

**Fix.** Once in each session, in a pool in which some replica has moved, the mender reads the first and the last slot of each free array. After a grace it marks those that are neither blank nor marked.
It does not while a recovered map is being searched or a box is doubted, for an array whose word is wiped may then be an heir. Test: `an_array_that_a_mender_has_left_unmarked_is_marked_by_the_next`.

**What is left.** The command still asks if no mender has led since, or if the pool's only moves were abandoned.

## A box that has forgotten a whole replica

**How it showed.** Gets answered with older values. The table of arrays had gone back, with every slot of the heir's first level and every added one that has a forgotten state.
Fewer slots are enough if the table has gone back to an earlier replica of the same partition: those with a forgotten state, if they have gone back as far. The others bear that word out.

**Cause.** Only the table and the slots were asked, though the heir's records were still in the heap.

**Fix.** The command reads through the heap of each box that has no sound label and lacks some partition. A record's checksum covers its bucket and its head, and both can be made again from the record and its address.
So no value passes for one. A record of a partition that is not placed there, from a forgotten generation after all moves that were followed, makes a stray.
Tests, which failed before: `a_recovered_map_loses_no_write_to_a_box_that_has_forgotten_a_whole_replica`, `…_to_an_array_that_has_gone_back_to_an_earlier_replica`. `a_record_is_told_without_its_head` has the kinds of record.

**Cost.** The command reads such a box whole, where it read up to a third. That was not timed. A pool of three boxes is spared. No new bytes.
A move that a forgotten map has abandoned is a stray even after its array was freed, until its records are overwritten. So its partition waits for all three boxes, and with two such the command asks for `--lost`.

**Values made the search slow.** A review found that it took up to 13 s for each MiB of binary values, for each word could pass for the start of a header of a megabyte. It now looks only for headers of up to 1 KiB
(`a_long_header_is_not_looked_for`). By computation, values that are made to look like records can still cost a second for each MiB.

**The heap may go back too.** We argued that the boxes in reach then hold the same bytes as if no move had been made. But the heir's nameplate, beside its notch, is from the lost maps.
It now counts the replicas that have moved to its box, and is written as a move begins. If the table and the strays explain fewer, the box may have a stray of any partition.
`…_to_a_box_that_has_forgotten_a_replica_and_its_records` failed before, and passes. It costs a byte at the nameplate's end and one early tick, and a needless doubt if a replica that had moved there was freed within the last tick.

**What is left.** With the nameplate gone too, nothing tells of the move, and two sound boxes must serve. `…_a_replica_and_its_nameplate` is expected to fail. The search of the heap misses an heir whose records have all been overwritten, have no keys or more than 17, or lie in pieces,
or are no later than another move of that partition which is followed. To count those last would take every replica that was left behind for a stray. A box that comes back after the command is not searched.

**What failed.** A box with a sound label would show the later map. So each box without one was taken to have a stray of every partition that it lacks, whatever its arrays say. That cured the test.
But five others then failed, whose keys were refused beside two sound boxes: `a_recovered_map_finds_a_write_that_only_a_moved_replica_has`, `a_box_that_has_lost_its_position…`, and the three `…_do_not_pass_for_strays`.
Lost labels are the usual reason for the command. So the operator would have to answer nearly every recovery beside a lost box with `trust-disk`, which loses the same writes.

## A value passed for a child

**How it showed.** By reading, then in `a_value_does_not_pass_for_a_child_behind_a_level_word`. Sound boxes were kept out as old disks.

**Cause.** The search behind a level word reads the heap, where one word of noise in 2^27 is a folded head. That is about one in 4 GiB.

**Fix.** There, a folded head counts only with the three words that belong beside it. It costs nothing.

## A search that never ended

**How it showed.** A mender that cannot be elected tries several times a second, and each time ends the command's sessions. A search that took longer began again, until the command gave up.

**Fix.** The search reads under leases of its own, which no election ends. Grace can, so it also keeps its place in each array, for as long as the box has not restarted. Only attempts in a row that get no further count towards giving up.
What it has judged stays true: no doubling begins without a mender, and one that was elected meanwhile has left a later map.
Only the few round trips from opening the sessions to writing the labels must still fit between two elections.
Tests: `a_map_is_recovered_beside_a_mender_that_keeps_trying_to_be_elected`, `…_though_its_search_is_cut_short_again_and_again`.

**What failed.** Keeping the place alone. One read must then fit between two elections, and with reads of 25 ms the command gave up on seed 9.
Counting attempts alone gave up by chance, when twenty in a row were cut short within two seconds. They must now also last for ten.

## A search that held up a term

A mender searches a box that has a partition of which `recover-map` has searched too few replicas. That takes minutes on a large box.

**How it showed.** Meanwhile no other box was let in. If the box was there at the election, the term did not begin, so nothing was stamped or mended.

**Fix.** The mender searches for one spell of its patience at a time, and keeps its place with the session. Between those turns the term begins, and other boxes are let in.
Tests: `a_long_search_keeps_no_term_from_beginning`, `a_long_search_keeps_no_other_box_out`.

**What failed.** With that alone, replicas that were left behind got in before their heirs, and served older values (`replicas_that_were_left_behind_wait_for_the_search_of_their_heirs`).
So while a box that has heirs is being searched, the others still wait.

**Cost.** A search rests for up to a round between its turns. It still begins again if the mender loses its session.
So start every box that you can before the command.
