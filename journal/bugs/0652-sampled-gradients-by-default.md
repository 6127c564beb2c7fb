# The default gradient omitted tokens and logits

**Found by** an independent, model-labelled reading of the journal. The server's step must be an exact first-order step. By default the head's gradient was a sample of
96 logits a token ([0352](../0352-sampled-head-gradients.md)), and tokens after a round's first 2,048 were sampled and gave no gradient to two norms
([0420](../0420-sampling-the-tokens-of-the-backward-pass.md)).

**Fix.** Both need `pool.uses_sampled_gradients`, which is off, also in existing jobs. Rounding, clipping and compression stay. Logs hold updates, so they replay as before.

**Tests.** `test_last_step_of_a_large_round_contributes_to_every_gradient_by_default`, `test_one_token_contributes_to_every_row_of_the_head_by_default`.

**Cost.** Those entries measured gains of about 1.03 and of 1.03 to 1.10. On base weights, which keep most tokens, two alternations on a busy machine gave 2,502 and 2,415 tokens a
core-second with sampling, and 2,382 and 2,370 without. A first one, with cold memory, gave 1,684 and 2,235.
