# `check-removal` counted the copies of silent servers

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** With a peer timeout above about 3.5 s, it approved erasing all four holders of a tile just after they fell silent. A power loss of the
others then lost the model.

**Cause.** A server counted as stopped once its report was 1.5 s late, but its copies counted until its heartbeat expired.
[0509](0509-removal-without-evidence.md) had fixed that only for the step history.

**Fix.** `GET /history-holders` names the servers that answered its survey, and counts the last round's copies on them alone. A server that answered
is still running.

**Test.** `tests/simulation/test_removal_check.py`.

**Cost.** Two fields in that response.
