# The status had zeros for unknown figures

**Found by.** Our own work on the status during outages (0622).

**Symptom.** A server that started without etcd reported 0 for `epoch`, `version`, `step_count` and `copy_count`. An idle pool reported
a latency and a staleness of 0.

**Cause.** These fields had no value for "unknown", although the manual says that a figure without data is `null`.

**Fix.** They are `null`, as are such a server's own `epoch`, `snapshot_version` and `copy_count`. The metrics and the dashboard no longer need
their own rules for them. `shrink` and `check-removal` refuse without them.

**Tests.** `test_server_without_the_record_reports_no_epoch_version_or_step_count` and `test_distribution_without_steps_has_no_statistics`.

**Cost.** A program that compares these fields must expect `null`.
