# Some commands and files of a job were not checked

**Found by.** An independent, model-labelled review of the fixes to notes and jobs.

**Symptom.** One bit in `huggingface/config.json` exported another model, and one in `back.safetensors` made `verify --deep` report violations.

**Cause.** The fix of 0754 omitted that directory, and `verify`, `evaluate` and `compare`.

**Fix.** `checksums.json` covers the directory, and those commands verify the job.

**Test.** `tests/cli/test_damaged_job.py`: `test_export_refuses_a_damaged_job` and the test after it.

**Cost.** None.
