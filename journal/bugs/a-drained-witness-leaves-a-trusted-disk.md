# Bug: a drained box left as a trusted disk came to need it

**Found by** seed 150,009,810 at `d2719d99`.

**How it showed.** A drained box was still a witness of a box that was down. A third box lost its disk, and the operator trusted the two that were left. A few maps later no mender was elected again, and all keys stayed closed.

**Cause.** A drained box stays for a box that has passed, or that serves. A trusted disk that has just been let in does neither. So the witness left the map, while the new series settled its list by that witness's note.
The disk then had one seat of four, and could secure no map.

**Fix.** It also stays for a box that has been let in and begins a new series (`dismiss_drained`). Such a box passes at its next tick, and then changes its list.

**Test.** `a_drained_box_stays_for_a_trusted_disk_that_needs_its_note`.

## Three false alarms of the same search

| seed | what the audit said | what had happened |
|---|---|---|
| 150,004,034 and 150,004,994 | A caller saw a version that no box had. | Its conditional put was posted, and served by a server that knew the key to be outlying. The audit took the lift only from the poster. It now reads it from the flag. |
| 150,006,467 | A server broke a promise. | Amid a split it brought a child's committed state to the third replica. The audit allows that if two other boxes have reached the state, and the ledger still demands that it is committed. |
