# A damaged job without checksums was exported

**Symptom.** In a job from before 0.3.1, a changed bit in `tokenizer_config.json` reached the export unless a server's copy differed.

**Cause.** The damaged job equals an intact job of another model, so the job alone cannot show the damage.

**Fix.** `export` refuses a job without `checksums.json`. `upgrade-job --model` compares the job's architecture, vocabulary, embeddings and back with the
original model, derives `huggingface/` from that model again, and writes the checksums. It keeps the earlier files in the job.

**Rejected.**

- Comparing the files with derived ones. The three releases wrote three different `tokenizer_config.json` for one model, and two wrote no `generation_config.json`.
  A comparison that allows absent values would miss a lost one, and another version of Transformers could make it refuse an intact job for good.
- Requiring the model always: a trained model would be lost with its source. `--without-model` runs the checks that the job alone permits.

**Test.** `tests/cli/test_upgrade_job.py`, and the export of each release's job in `tests/upgrade/test_stored_state.py`.

**Cost.** One command for each earlier job, which loads the model. A deliberate edit of `huggingface/` must be repeated. The head is compared to within 1e-5.
