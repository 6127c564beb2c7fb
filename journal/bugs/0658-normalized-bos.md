# `prepare` failed on a normalized BOS

**Found by** an independent, model-labelled test of the workflow: a valid Mistral tokenizer ended `prepare` with a bare AssertionError.

**Cause.** `id_to_token` returns an added token's normalized spelling, which `token_to_id` does not find. `export` had the same conversion. **Fix.** Both use the added token's content.

**Test.** `test_normalized_bos_starts_notes_and_exported_texts`. **Cost.** None.
