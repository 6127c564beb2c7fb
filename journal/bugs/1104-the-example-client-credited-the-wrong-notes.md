# The example client credited a step to the wrong notes

**Found by.** A lead of an independent, model-labelled test of the clients, and reproduced.

**Symptom.** An upload committed after the TypeScript client had restarted with a changed file. Four notes got five passes, and four got three.

**Cause.** The last upload of a sequence counted, whichever one the ack named.

**Fix.** The upload log has each payload's hash, and the upload with the ack's hash counts.

**Test.** `test_upload_that_commits_after_a_restart_counts_for_its_own_notes` in `tests/examples/test_typescript_client.py`.

**Cost.** None.
