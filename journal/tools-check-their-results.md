# A command exits with 0 only by a check of its result

**The problem.** Independent tests showed eight ways in which `follow`, `mirror`, `promote`, `backup`, `prune` and `import` reported success and had lost data. None needed a race. Each command had inferred its success from the absence of an error.

| command | what it inferred | what it checks |
|---|---|---|
| `follow` | Each shard was quiet once, and a delete of a key with a deadline is expiry. | All shards are quiet in one second, and the deadline has come. |
| `mirror`, `promote` | A write that was answered OK is there. | The target's count of evictions has not moved. |
| `backup`, `--verify`, `prune` | A file whose checksums hold can be restored. | Each root has its nodes. |
| `import` | Every key of a file is data. | Whether it is data, a setting or a mark. It refuses a snapshot from amid a resharding. |

The options below were weighed by reading and by counting. Only the chosen ones were built, and none was timed.

## Following the roots of every point

| option | why not |
|---|---|
| Restore each point into nothing. | It reads the whole pool for each point. A week at one point every 10 s has 60,000. |
| Keep the links in memory, and walk all trees after each point. | Each point still costs every node, however little has changed. |
| Count each node's links from all present nodes. | A node that waits to be freed may link one that is gone, so sound pools would raise alarms. |
| **Count only the links that a root leads to.** | Chosen. A point costs its changes, and the trees are walked only to name the keys once a node is missed. |

`import` does not use that inventory, but tries to read the collection. So it still restores one whose lost part has been trimmed away and not yet unlinked.

## What a prune keeps

To refuse every prune whose first point has a damaged collection would let one key fill the disk, even if no point has that key whole, or it has long been restored.
So a prune stops only at the last point from before a loss that the latest point still has. To find that takes a reading of the whole directory, which only a prune that has met damage pays for.
A loss is followed from point to point by the collection's nodes as well as its name, for a rename changes only the name.

## A copier without the lock

A copier lists the files, and reads them later, in any order and after any time. An independent tester thought of the fourth option. Only the last was built.

| option | why not |
|---|---|
| Put the full point under the difference's name. | It helps only a copier that goes by the order of the names and is never overtaken. And files would change, which copiers that skip known names rely on not to happen. |
| Delete the old files one prune later. | It only sets a limit on the copier's time, and keeps a second full point for good. |
| Wait while another process has a file open. | A copier has none open between two files, and one on another machine is not seen. |
| Remove no name, but rename over each old one a hard link to the new full file. | That frees the blocks, and a copier that opens a listed name late gets a full point on which the later differences rest. But files would change, and readers would have to go by the footer and not the name. The names pile up, 60,000 in a week at one point every 10 s, and each prune must link them all anew. A copier that does not keep hard links copies the full file once for each. |
| Give the first full file one fixed name, and replace it by a rename. | It is cheaper and weaker: a copy always restores some point, but maybe not the latest. That file would change too. |
| Keep a second file with the latest point and all that it rests on, append to it, and replace it by a rename. | That is whole for any copier and any prune. But it takes up to two more full points of room, writes everything three times, and each run of `rsync` would read all of it again. |
| **`backup` makes full points, and `--keep` deletes only whole lineages.** | Chosen. It [costs room](bugs/a-copy-beside-a-prune-is-broken.md), and no file changes. |

**No design covers `ppool prune` while files never change.** Let a copier have read all of its list but one difference, when a prune gives that one up. Whatever the prune writes under a new name, the copier never sees.
So that name must stay, with its bytes or with others, and the copier may be at any name. A prune that is told to free the room now can do neither. There the copier takes the lock that our own readers take, or copies a snapshot.
