# A damaged record under another prefix was ignored

**Found by.** A model-labelled review of the search for a job's pools. Reproduced with real processes.

**Symptom.** A backup was restored into a new etcd, and that pool's record was then damaged. `create-pool` on an unmarked copy of the job created a
second pool. Likewise, `restore` did not retire a record with one flipped bit. An old server then corrected the bit and ran the replaced pool.

**Cause.** The search skipped every record that it could not decode.

**Fix.** It first corrects a flipped bit, as a starting server does. No server can use a record with more damage, so only `create-pool` must notice
that one. It refuses if the same prefix has the job's shared settings, whose key names the job. Another job's damaged record prevents nothing.

A review of that change found that a serving server now searched for the bit without yielding to its event loop, for 0.2 s in a record of 8 kB. The
search now yields. A damaged `predecessor/` key also ended the successor's servers with a decoding error, and no longer does.

**Test.** `test_unmarked_copy_of_the_job_is_refused_after_a_restore_into_a_new_etcd` in `tests/cli/test_create_pool.py`, and
the two `test_*_a_flipped_bit*` and `test_damaged_predecessor_key_stops_no_server` in `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** One more read for each pool in etcd, in those commands.
