# The minimum copy count of a large pool

**Problem.** Any pool continued with two members. With three of five servers paused in turn, the other two acked
40 steps, and erasing their disks lost those steps although three disks were intact.

**Options.** None was measured: the rule is evaluated only when the epoch changes.

| Option | Verdict |
|---|---|
| Always require three members | A pool of three would stop at every failure and every rolling restart. |
| A server option | The default stays unsafe, and servers can disagree. |
| Count registered servers | A planned stop deregisters, so a pool would shrink unnoticed. |
| Keep the peak size in the ledger, and lower it with a command | A command needs a round, which a pool below its minimum cannot run. A restored backup would inherit the old pool's size. |
| Keep the peak size in the pool record | Chosen. |

The compare-and-swap that forms an epoch also checks the record from which the minimum came, so no stale
view can form a smaller one. Every manifest repeats the peak, so `recover-metadata` keeps it. Five is the smallest size that
survives two failures with three members left. A record of release 0.1.0 counts as its current size.

`splittune shrink` changes the record directly. It is refused while more servers run than it names, and in any
epoch but the one that the operator saw, so a delayed duplicate cannot lower the minimum of a pool that has regrown.

**Cost.** A pool of five with three servers down refuses steps, where it used to continue.
