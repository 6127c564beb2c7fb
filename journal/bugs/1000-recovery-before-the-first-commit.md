# A pool without a commit could not be recovered

**Found by.** CI: `test_servers_refuse_a_recovery_from_outdated_reports` failed under load, and once in eight runs on two cores.

**Symptom.** Both servers of a new pool passed `/readyz` and were killed. `recover-metadata` then refused with "no report contains an intact
round". If etcd was lost too, the job could not run at all, since `create-pool` refuses a second pool.

**Cause.** A recovery always needed a logged round. And a server was ready as soon as the first epoch had formed, before its first round.

**Fix.** A recovery returns to version 0 if no disk proves a commit. Logs without a round name no members, so etcd's record must be at version 0 and
every member in it must have a report; otherwise it takes `--allow-possible-loss`. A record without members confirms nothing: an
independent, model-labelled test returned a trained pool to version 0 with a copy of etcd from just after `create-pool`. `/readyz` fails until the pool's first commit.

**Test.** `tests/simulation/test_first_commit.py`.

**Cost.** A new pool is ready one round later.
