# A second pool beside a restored one

**Found by.** An independent, model-labelled review of recovery, and reproduced.

**Symptom.** After a `restore` into a new etcd, `create-pool` on a copy of the job without `pool.json` founded a second pool in that etcd, which
would ack every step number again.

**Cause.** It looked for the creation marker and for a record under the default prefix. `restore` and `recover-metadata` write no marker, and a pool of
0.1.0 has none.

**Fix.** It also refuses if any prefix has a record of the job, even a retired one. Unlike a new marker, that covers pools that are already restored.
An empty store stays open ([0511](0511-a-second-pool.md)).

**Test.** `test_unmarked_copy_of_the_job_is_refused_after_a_restore_into_a_new_etcd` in `tests/cli/test_create_pool.py`.

**Cost.** `create-pool` lists etcd's keys once.
