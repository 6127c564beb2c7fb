# A restarted server showed old site totals, and stopped servers as unreachable

**Found** by a model-labelled test of the status: stop all servers, start one, and read `status`.

| Symptom | Cause | Fix |
|---|---|---|
| The sites had the totals of the last snapshot, or were absent, until the next commit. | A commit adds its round to the statistics after the acks. Catching up applied rounds without that second step. | Catching up adds them at once. It has no ack to delay. |
| The other servers were `unreachable` instead of `stopped`. | The status took a deleted registration for a planned stop. A server that holds the last version keeps its registration, and after a stop of all, every server does. | A planned stop writes `is_stopped` into the server's record. It counts only for the registered incarnation, so a later crash shows. |
| The dashboard's header was not amber for a finished job with warnings. | The condition named only `training`. | It applies to every state except `unavailable`, which stays red. |

**Not built.** Deleting a holder's registration too: the roll-forward and the duplicate check read it, and a display should not change those.

**Tests.** `test_first_server_after_a_stop_of_all_shows_the_site_totals_and_who_was_stopped` in `tests/server/monitoring/test_status.py`, and
`test_header_of_a_finished_job_is_amber_while_there_are_warnings` in `tests/server/api/test_dashboard.py`, in headless Chromium.

**Cost.** One write at a planned stop, which waits at most 1.5 s for etcd. It also stores the refusals of the server's last 3 s.
