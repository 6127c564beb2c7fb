# Trimming dropped special tokens

**Found by** an independent, model-labelled test of the workflow: `--vocabulary-size` silently removed `<|site|>`.

**Cause.** In Transformers 5, `special_tokens_map` has only the tokens with a role. **Fix.** Trimming keeps `all_special_tokens`, and the job and its exports declare them, so a successor keeps them too.

**Test.** `test_trimming_keeps_special_tokens_without_a_role`. **Cost.** None.
