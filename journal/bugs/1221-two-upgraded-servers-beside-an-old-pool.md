# Two upgraded servers beside an old pool (not reproduced)

**Found by.** A lead from a model-labelled review of the upgrade: two new servers might write record format 4 alone, and so lock out the old release.

**Result.** Each case ran once on real servers and etcd, with a pool of 0.3.0. The two new servers ran for 25 s, and then the old release was started again.

| Pool | The new servers | Record format | Return to 0.3.0 |
|---|---|---|---|
| 3, running or stopped | Have empty disks | 3 | Works, with every ack |
| 4 or 5, running | Replace two members | 3 | Works, with every ack |
| 5, stopped | Replace two members | 3 | Works, with every ack |
| 3, running | Replace two members | 4 | Refused |

Only the start of an epoch writes the format, and that needs servers with the whole committed version. In the last case they had it and committed
the next round, so the new release had run the pool, as the manual says. The manual now also says when that happens.
