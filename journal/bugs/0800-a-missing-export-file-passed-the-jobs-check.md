# A missing export file passed the job's check

**Found by.** An independent, model-labelled test of the record.

**Symptom.** Without `tokenizer_config.json`, `backup` passed and `export` wrote another tokenizer.

**Cause.** The check of 0798 listed the files that exist.

**Fix.** Every name in `checksums.json` is required, except the optional int8 graph.

**Test.** `tests/cli/test_damaged_job.py`: `test_only_the_int8_graph_may_be_missing`.

**Cost.** None.
