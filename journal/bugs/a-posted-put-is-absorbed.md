# A put that had been posted was absorbed

**Found by** [400 servers on separate machines](../four-hundred-servers.md), once each failed call was logged.

**How it showed.** With no fault, puts of hot keys ended unknown after 0.4 to 1.5 s of their 2. No delete or increment did.

**Cause.** A poster whose reply is overdue runs its post as a call of its own, and then asks that call what the bucket's log says. But the call was also a plain put, so another server's put could absorb it. It then ended well with no look at the log.

- If it had not run yet, its standing was the first one, unknown.
- If it had run and lost its race, its standing was "served", by the state that had lost. The put was acknowledged while its post was still due, so a server that had read the letter could apply it after the call had ended.

**Fix.** A posted put is never absorbed. Only a log ends a post.

**Cost.** Such a put waits for its receipt, like a delete.

