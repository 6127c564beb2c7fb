# One stored durability policy

**Problem.** Two losses had one cause: the pool did not know how many copies and zones its operator required.

- A pool that never had five members acked with two copies, so two lost disks lost the model ([1038](bugs/1038-small-pools-ack-with-two-copies.md)).
- A pool of two zones paused after the planned stop of one and continued after its failure. It told them apart by the timing of SIGTERM, which a
  power loss during an outage of etcd erased ([1250](bugs/1250-zone-stop-during-a-power-loss.md)), and which a skewed stop of all servers imitated
  ([1253](bugs/1253-a-skewed-stop-counts-as-a-zone-stop.md)). That inference was spread over 16 files.

**Decision.** The record, every manifest and every backup store a `PoolPolicy`. No epoch forms whose members fail its `current` counts, and a commit
waits for the strictest policy that its holders can meet. `is_durable` is the predicate of membership, the commit quorum, the history's placement, pins,
handovers and `check-removal`. `current` rises to `configured` in the swap that forms a larger epoch. `shrink` lowers `current`, and `set-durability`
sets both. The compare-and-swap that forms an epoch covers the record from which the policy came, so no stale view can form a weaker one.

**Options.** None was timed: the policy is read when members change and when a server updates its availability.

| Option | Verdict |
|---|---|
| Form the smaller epoch, and pause steps and commands in it, as [0881](bugs/0881-stopped-zone-leaves-one-zone.md) did | Its empty first commit outdates the absent servers' logs. That needed a snapshot at exit and four further fixes. If no epoch forms, those logs stay valid. |
| One pair of counts | Cannot say "two zones once the pool has had two" beside an explicit `--min-zones 1`, and `shrink` would lower the policy for good. |
| Keep the policy in the ledger | A change would need a round, which a pool below its policy cannot run. |
| Let `set-durability` pause a pool that cannot meet the new policy | The next epoch has the same members, so rounds would need a second check. The command refuses instead. |
| `--single-server` always lowers the policy | One misconfigured server could continue alone. It applies only while the pool has had one member. |

**Earlier pools.** `derive_policy` gives a pool of two to four members two copies, as before, and every other one the defaults. A pool in two zones gets
two zones. With one zone it would have lost the pause after a planned stop; with two, it now also pauses after a failure.

**What failed.** Each manifest raised the peak member count to the epoch's size. A `shrink` during a stop starts an epoch that still has the leaving members,
so its first commit undid the new size. Only the swap that selects members raises it now. And when one link failed, either end could be evicted. If that was
a zone's only member, no epoch could form, so the tie now goes to the server that the policy can spare.

**Tests.** `tests/simulation/membership/test_policy.py`, `tests/faults/test_durability_policy.py`, and the three cases of the entries above, which were
expected to fail. The simulation tracks the policy apart from the record, and checks the holders and the disks of every commit against it.
`test_invariants.py` shows that it detects an epoch of two members and one in a single zone.

**Cost.** By default, a pool of three pauses while any server is down, also for a rolling restart, and a pool of two zones while either is. During the pause
it refuses commands such as `revoke`, but it also serves no step. One server with a mistaken zone label gives a pool its second zone, so its stop pauses the
pool until `shrink`.
