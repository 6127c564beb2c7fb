# Named chat templates had no checksum

**Found by.** An independent, model-labelled test of [0800](0800-a-missing-export-file-passed-the-jobs-check.md).

**Symptom.** A copy of a job without `huggingface/additional_chat_templates` passed its check, and its export lacked those templates.

**Cause.** `checksums.json` listed no subdirectory.

**Fix.** It lists them.

**Test.** `test_missing_file_of_an_export_subdirectory_is_refused` in `tests/cli/test_damaged_job.py`.

**Cost.** None.
