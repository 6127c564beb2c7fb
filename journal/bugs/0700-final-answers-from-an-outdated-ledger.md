# Final answers from an outdated ledger

**Found by.** An independent, model-labelled check of recorded requests. `finished` after `extend` was a lead from reading, and reproduced
in the simulation.

**Symptom.** After `revoke --restore`, a cut-off server answered `revoked`, and 4 of 12 devices exited.

**Cause.** `check_access` read the local ledger before any check of availability. `finished` needed only `is_serving`, which a server that
has just resumed from a pause still reports.

**Fix.** `revoked`, `finished` and the `paused` of unconfirmed access now need a linearizable read, as `diverged` did. A round's own
verdicts already wait for its commit. The other rejections do not depend on the ledger.

**Test.** `tests/simulation/test_admission.py`. On real processes, 0 of 12 devices exit.

**Cost.** At most 20 shared reads of etcd a second on each server, while such devices ask. Without etcd they get `unavailable`.

**What failed.** The first fix also required a serving member. The audit showed that a restored server then answered `unavailable` instead
of `paused`.
