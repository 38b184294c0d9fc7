# Reading values in the server's own rack

**Problem.** A get read its value from the bucket's second follower, which is in another zone two times in three.

**The obvious way is wrong.** If all three slots show one rank, any replica seems to do. But a primary that has forgotten a write may have [another state at that rank](bugs/primary-gives-a-rank-twice.md), and a summary has no room for the author.

| option | crosses zones | |
|---|---|---|
| Read the near record alone. | slots | It answers from a twin (`a_twin_in_the_servers_own_rack_is_not_believed`). |
| **Read the near record, and the believed one's header beside it. Compare their authors.** | slots and 112 bytes, or 288 beside other keys | Chosen. With 288 for all, a get of 1,500 bytes still sent 512 across. |
| Put a hash of the author in the slot. | slots | It would also save a round trip between zones. But a slot's four words are full, and a fifth makes the index and every get larger. Not built. |

A step needs no comparison: it takes the entries from the believed header, and each value has its own name and checksum.
A record of up to 576 bytes is read from afar as before, for the header would cost as much.

So this saves traffic, and no round trip. `only_headers_are_read_from_other_racks` counts the bytes, and half of the search's pools with racks give their servers one.
