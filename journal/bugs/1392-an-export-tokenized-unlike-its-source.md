# An export tokenized unlike its source, and did not name it

**Symptom.** GGUF converters dropped the start token. The export also lost its source's template for pairs, an appended token, the offsets' trimming,
and the side for padding and truncation. Its model card said that the base model's license applies, without naming that model.

**Cause.** `export` replaced the post-processor with a template that called the start token `prefix`, because the template's string syntax cannot spell every
token. `gguf` compares that name with the `bos_token`. `prepare` stored neither the options of Transformers' wrapper nor `--model`.

**Fix.** `export` edits the source's template as JSON, and changes only the token before each text. `prepare` keeps the wrapper's options, and writes
`huggingface/base_model.json`, which exports copy and successor jobs inherit.

**Rejected.** `add_bos_token` in `tokenizer_config.json`: it would satisfy `gguf`, but leave the other differences. The name in `job.toml`: earlier releases refuse
unknown fields, and no server needs it. A local model's whole path: exports get shared.

**Test.** `tests/model/preparation/test_export.py`.

**Cost.** If the source appends a token, so does the export, and a prompt must drop it. The model card says so. An earlier job has the name and
the wrapper's options only after `upgrade-job`.
