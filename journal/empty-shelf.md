# When is an empty shelf "full"?

**The problem.** `massacre` kills 100 servers ten times over, on a pool whose live values fill 6% of it. Up to 5% of its puts
were refused as full although meta ran. We guessed at segments held by the dead, or refills that were too large.

**The trace** (`PPOOL_LOG=ppool_meta=debug`) showed neither. Every kill held up *two* sweeps in a row, for a second each:

    revoking leases=4     swept in 1.03 s       those that died before they acknowledged this epoch
    revoking leases=96    swept in 1.05 s       those that acknowledged it, and then died

Meanwhile the next hundred used up the shelf. A server refused writes after 1.2 s without space, because it could not
tell this from a pool that is full or has no meta.

| option | |
|---|---|
| Wait longer, always | Not built. A pool that is really full, or without meta, would refuse that much later. |
| Revoke sooner when writers are waiting | Not built. Servers are slowest to acknowledge under overload, which is when writers wait. |
| **Meta's pulse says what its last sweep found** | A server waits up to four times as long while the pulse beats and names a hole that fits. |
| **A second grace beside one that drags on** | The 96 are asked a third of a second after the 4, and not a second after. Nobody has less time to answer. |

Three alternating runs of each, on 16 busy cores. The two changes were not measured apart.

| | refused as full, of about 330,000 | slowest put that was done, ms |
|---|---|---|
| before | 3,701, 2,761, 4,026 | 2,020, 1,434, 1,884 |
| with both | 0, 0, 0 | 1,709, 1,666, 1,480 |

So puts still wait for over a second when a rack dies and the shelf is smaller than a second of writes.

The same verdict then failed `chaos`, after connections had been broken three times. Each time meta had waited for its *own*
old lease to fall silent. It now knows its key, and a standby looks at a pulse eight times a second and not once.

## Waiting for sweeps at 70% full

In `overwrite`, sweeps ran back to back and most of each was the scan, with meta using half a core or less: its three reads in
flight waited behind the servers' frames. It now keeps 16 in flight when the shelf may not outlast the sweep. In `onsale` it never did.
Three alternating runs of 15 s, unpinned on 16 cores beside other load, so only the comparison counts:

| reads in flight | write p99, ms | thousand puts a second |
|---|---|---|
| 3 | 348, 265, 329 | 95, 105, 115 |
| 3 or 16 | 122, 106, 95 | 108, 151, 220 |

Writers still wait. A sweep reads the whole index, and in a closed loop they use up whatever it finds.
