# The round protocol as built

**Problem.** Entry 0002 chose rounds as transactions. Its sketch has five recovery procedures (regroup,
unknown commit, join, whole-pool restart, corrupt file), two kinds of optimizer state, and a separate
snapshot protocol with its own watermark. Each one is a way to lose a step. The options below were
compared by arithmetic and by the number of states to test; only the chosen ones were built.

| Question | Option | Cost | Verdict |
|---|---|---|---|
| Form of the logic | State machine that returns actions | A round waits on seven kinds of message, two disk writes and the model at once: many explicit states | Rejected. |
| | Coroutines over four interfaces (`protocol/ports.py`) | Needs an event loop with virtual time: 50 lines | Chosen. The simulation runs the same code, cancellation included. |
| Snapshots | Background job and a second watermark write | The log can span several placements | Rejected. |
| | Part of a round, written while it computes | 1/8 of the weights per member in a pool of 24 | Chosen. An epoch's first round has one, so the live log has one placement, and the commit moves the watermark. |
| Head and vectors | Every member runs AdamW with exactly rounded operations | A second update path that must be bit-exact on every CPU | Rejected. |
| | An owner runs it, as for Muon tiles | Its moments travel to two holders | Chosen. Replicated state is only weights, and applying is one addition. |
| Recovery | One procedure per event | Five procedures | Rejected. |
| | "Bring part *p* from version *a* to *b*", answered from memory or a log | A cold start fetches updates instead of finished tiles | Chosen. A damaged blob is only a source that has no answer. |
| History copies | Three, placed by device | Placement must be stored, and moved on every change | Rejected. |
| | Every member | 72 bytes a step: 19 GB a day at a constant 3,000 steps/s | Chosen. Any member answers, and repair needs no coordination. |
| History index | SQLite keyed by (device, sequence) | One random page write per step | Rejected. |
| | Fixed-width file; each record points to the device's previous one | One random read per step restored | Chosen. A hole and a flipped bit both fail the checksum, and share one repair path. |
| Expiry in etcd | Leases | SQLite has none; an outage expires everybody | Rejected. |
| | A counter that observers see unchanged in five successful polls | Two writes a second per server | Chosen. |

**History and truncation.** The session table contains the last round's records, since a device has at
most one step in a round. So a member that copied only the ledger can still write those records, and
every member syncs them before voting for the next round. No second watermark is needed.

**Refusals wait for the commit.** A paused member can wake up with a full set of old proposals and an
old ledger. Calling a device diverged at propose time would then be wrong. A commit proves that the
ledger was current, so all outcomes are decided after it. A stale step is refused one round later.

**Deviation.** Gradients leave tile by tile, so a member cannot check all of them before the exchange.
A non-finite one aborts the round, and the other steps are proposed again.

**Limit.** If etcd is restored from a backup that is exactly one commit old, and every server also lost
power within milliseconds of that commit, no server can tell that commit from an aborted round. For a round
with only operator commands the window had no end (0090), so a command is confirmed after one more round.
