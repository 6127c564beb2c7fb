# Missing files and position weights of an earlier job went unnoticed

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** The operator's copy of a job from 0.3.0 lacked files of `huggingface/`. `export` then dropped the stop tokens and the chat template, and
`backup` saved a job that could not be exported. With one flipped bit in `positions.safetensors`, `export` wrote wrong weights.

**Cause.** The comparison with a server's copy ([0857](0857-graph-of-an-earlier-job.md)) skipped every absent file, and `export` compared only that directory.

**Fix.** Only the optional int8 graph may be absent, and `export` compares the position weights too.

**Test.** `test_earlier_job_is_compared_with_a_servers_copy` and the test after it, in `tests/cli/test_export.py`.

**Cost.** None known.
