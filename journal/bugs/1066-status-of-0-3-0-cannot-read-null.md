# `status` of 0.3.0 cannot read a pool of 0.3.1 (kept)

**Found by.** An independent, model-labelled test of the upgrade.

**Symptom.** The command of 0.3.0 fails on an idle pool, whose distributions have null statistics since [0723](0723-status-has-zeros-before-the-record.md).

**Decision.** The nulls stay. The manual of 0.3.0 says that a figure without data is null, so a program that follows it keeps working. It promises
compatibility across releases only for devices, and its procedure upgrades the operator's machine first. The changelog has that step.

| Rejected | Reason |
|---|---|
| Send 0 | A latency of 0 is a false figure. |
| Omit the fields, which 0.3.0 would accept | It breaks the programs that read the documented fields. |
| Omit them only for 0.3.0 | Its requests do not name their release. Its `check-removal` and `backup` can also report false success, so it should not stay in use. |
