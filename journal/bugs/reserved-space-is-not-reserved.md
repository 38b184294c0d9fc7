# Bug: a pool filled its own disk, though its space was reserved

**How it showed.** Three boxes of 256 MiB on a Btrfs of 1,200 MiB, with 20 MB of keys and no other writer: after 324 MiB of overwrites the file system was full, and the pool stayed down.
On XFS the same followed a `cp --reflink`, once another program had filled the disk. The box then advised a new file, which would have wiped a sound copy.

**Cause.** We took `fallocate` for a reservation. It is one only where a write goes to the block that it replaces.

| case | what the box does | why not more |
|---|---|---|
| a new file on Btrfs | It sets the no-copy-on-write flag before the header is written. | |
| any other file on Btrfs | It warns, with the commands that make such a copy. | The flag can be set only on an empty file. |
| shared blocks on XFS | It unshares them at its start, if they fit, and else warns. | To try regardless would take all that is free, and so stop the other boxes of that disk too. |
| shared blocks on Btrfs | It warns. | Btrfs has no call to unshare, and the next snapshot would undo it. |
| ZFS, bcachefs, or no `fallocate` | It warns. | ZFS and bcachefs are judged by their design, and were not run. |

**Runs,** on a machine with far more work than cores. The overwrites on Btrfs all went through, 572 MiB. With another program filling it, no write failed, but the kernel waits for room for its own records:
a test of 32 MiB of flushed writes took under 15 s once, and was stopped after 50 to 100 s three times, going at about 120 KB a second.
A reflink copy of a running pool on XFS, and then a full disk, still stopped the pool. It served 2 s after there was room, with nothing lost.

**Why a warning, and no refusal.** The box may hold the last copy of a key, and serves well while there is room. `up` repeats the warning, for nobody reads a box's log before it has died.

**What is left.** A copy or snapshot that is made while the box runs takes the reservation away, and Linux has no way to forbid that. The box notices at its next start. If the disk fills before that, the box dies,
perhaps of `SIGBUS`, since it counts frames in its mapped header.

## A full disk under the log

`eprintln!` and `println!` panic if they cannot write, and a panic aborts. So a node that had a reason to end died of `SIGABRT` instead, as did a command whose output went to a full disk.
Commands print through `say!`, which returns the error, and a lint forbids the others in the binary.
