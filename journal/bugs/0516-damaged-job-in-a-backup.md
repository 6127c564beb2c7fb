# A damaged job directory entered backups

**Found.** A model-labelled review of the code; an independent test reproduced it. With one flipped bit in the operator's
`back.safetensors`, every backup succeeded and none could start a pool.

**Cause.** `backup` hashed whatever it had copied.

**Fix.** It verifies the copy against the job's checksums. A job of an earlier release has none, so it is compared with a server's files.
`restore` also checks `backup.json` against the state's header.

**Test.** `test_backup_refuses_a_damaged_job_and_servers_of_two_histories` in `tests/operations/recovery/test_documented_procedures.py`.

**Cost.** One more read of the job; not measured.
