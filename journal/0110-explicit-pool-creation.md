# Creating a pool on purpose

**Problem.** A server with an empty disk that found no record in the metadata store created one. A mistyped
`--etcd-prefix`, or an erased etcd and two erased disks, gave the job a second pool. That pool served the
untrained model as the latest checkpoint and acked step 1 again. Nothing on such a server tells a new job from
a lost one.

| Option (reasoned, not built, except the last) | Why not |
|---|---|
| `serve --create` | It stays in the unit file, and creates a pool after every loss. |
| Ask peers before creating | Their addresses are in the store that is empty. |
| A command that only requires an empty store | Run again after a loss, or with another prefix, it repeats the fault. |
| Each server marks its job directory | The unit mounts it read-only, and benchmarks would use up the job. |
| **`create-pool`, with a marker in the job directory and one under the job's default etcd prefix** | Chosen. |

The file covers an erased or different store, and the key covers an earlier copy of the job directory with
another prefix. There is no option to override them: a new job costs one `prepare`, and devices can tell it
from the old one. The record is written before the markers, so a failed creation does not use up the job; a
repetition finds the record and adds them. Pools of 0.1.0 get their markers the same way.

The record starts without the digest of the base weights, and the first server adds it by compare-and-swap.
Computing it in the command would load PyTorch and the whole back, also in the parent process of `up`.

**Not detectable:** `create-pool` on a copy of the job that has no marker, against a store that has none either.
Servers with intact disks still refuse that pool.
