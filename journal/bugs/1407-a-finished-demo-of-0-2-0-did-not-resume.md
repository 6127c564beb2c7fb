# A finished demo of 0.2.0 did not resume

**Symptom.** `demo` on a directory that 0.2.0 had finished waited, and then failed with only `paused`. Release 0.3.0 resumed it.

**Cause.** That demo's servers exit before they write their optimizer state. Since [0510](0510-optimizer-state-in-an-upgrade.md), an upgrade without
that state stops the pool until an operator decides, and a demo has no operator.

| Option | Verdict |
|---|---|
| The demo confirms the stop | Alone, it leaves `up` and `serve` stopped over data that never existed. |
| Always continue | An absent server may hold the state, which was the bug of 0510. |
| Continue once every holder has answered | Chosen. Release 0.2.0 itself restarts with an empty state in that case. |

**Fix.** The pool stops only if a holder stays absent. Otherwise it logs which version has no state. The documented upgrade pauses the pool before its backup, so
the operator can still restore that without a loss. A demo whose pool 0.3.1 has already stopped for this reason confirms it. Any other pause ends the demo
at once, with the cause and the command that reaches the pool.

**Tests.** `tests/upgrade/test_demo.py`, and `test_upgrade_stops_if_an_absent_server_may_have_the_optimizer_state` in `tests/upgrade/test_stored_state.py`.

**Cost.** A state whose every copy was damaged also started empty, until [1457](1457-a-damaged-optimizer-state-counted-as-never-stored.md).
