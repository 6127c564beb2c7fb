# `doctor` failed on a new job

**Found by.** The independent, model-labelled check of [1485](../1485-check-of-lineages-and-checkpoints.md).

**Symptom.** `doctor` exited with an error between `prepare` and the first `enroll` or `create-pool`, where 0.3.1 passed.

**Cause.** Since [1364](1364-a-copy-of-the-job-created-a-second-pool.md), those commands generate the signing key.

**Fix.** If no file shows that a key has existed, `doctor` checks the rest of the job and warns. It generates no key, since a server's copy would
then get one that no device has. A lost key stays an error.

**Test.** `test_missing_signing_key_is_an_error_only_after_its_first_use`.
