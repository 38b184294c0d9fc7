# A new box without `--advertise` took the first address that it was dialled by

**Found by** a review of security.

**How it showed.** Whoever listened on a dead box's address could forward a server to a box that had just started on a new file. That box then stood in for the dead one, with an empty disk, and `status` said `healthy`.

**Cause.** To the box, that is exactly what a proxy or NAT in front of it does. Only the operator can tell the two apart.

| option | verdict |
|---|---|
| Take the pool file's entry that has the box's port and one of its machine's addresses | Containers whose ports are mapped to 127.0.0.1:7100, 7101 and 7102 would all take the first. |
| Start only with the flag, or if the pool file lists `--listen` | A box that is yet to be added has no entry, so each would need the flag. |
| On `0.0.0.0`, answer to whichever address the connection has arrived at | A machine that takes over a dead box's IP address would pass for two boxes. |
| **The flag, or else `--listen` if that names one address** (chosen) | The box needs neither the pool file's lists nor its header for this. |

**Fix.** The learning is gone, with its two sectors of the header.

**Tests.** `a_new_box_that_is_told_no_address_does_not_pass_for_another`, `a_box_that_listens_on_every_address…`.

**Cost.** A box on `0.0.0.0`, or behind a name or a proxy, needs the flag. Both refusals name it.
