# The start token, bundle format 2, and exports

**Problem.** Every note started with the end-of-text token, although Llama and Mistral models were pretrained with a BOS of their own.
An export kept one of several stop tokens and no generation setting. Transformers 4.57 read its `rope_theta` as 10,000. An adapter beside
the base was ignored. `output_attentions: true` trained, and then failed in `export`.

## Which token

The order is: the token that the tokenizer prepends, `bos_token`, a special token at `config.bos_token_id` (Qwen), and the EOS. The
tokenizer's own prefix comes first because an export of 0.2.0 may prepend the EOS while its `bos_token` stays `<s>` for the chat
template. A successor of such a job must keep the EOS.

No model that depends on its BOS was available. The only one with a distinct BOS was SmolLM2-135M-Instruct, whose tokenizer prepends
nothing. Its loss before training, on 150 held-out notes:

| Start token | MaintNorm | Banking77 |
|---|---|---|
| `<\|im_end\|>`, the EOS, as in 0.2.0 | 5.940 | 4.723 |
| `<\|im_start\|>`, its declared BOS (chosen) | 5.931 | 4.723 |
| `<\|endoftext\|>`, its pretraining separator | 5.812 | 4.247 |

So the change gains nothing on this model, and its best token is one that no file declares as BOS. Choosing by measured loss was
rejected: `prepare` need not have sample text, and the result would differ from what ordinary Transformers code feeds the model.

## Older devices

A device of 0.2.0 ignores unknown manifest keys.

| Option | Result |
|---|---|
| A new key in format 1 | Old devices would start with the EOS and new ones with the BOS, in one job, silently. |
| Format 2 for every new job | Old devices stop at every successor job, also for Pythia, where nothing changed. |
| Format 2 only if the bundle needs it (chosen) | Old devices refuse exactly the bundles that they would misread. `--bundle-format-1` serves such a fleet. |

A successor of a format 1 job does not move to format 2 only for a smaller embedding. Checked with the source of d1fa1db as the device:
it trains on its own stored job and on a Qwen3 job with `--bundle-format-1`, and refuses format 2 with `format_version=2 must be 1`.

## The bfloat16 embedding

NumPy has no bfloat16, so `embedding.npy` holds the bits as uint16, and a shift converts the rows of a step. That avoids a dependency
on `ml_dtypes`. SmolLM2-135M's file falls from 113 MB to 57 MB. The values are identical, and the embedding is frozen, so replay is
unaffected.

## Exports

`config.json` gets the rotary options under both generations' names, and the tokenizer's class is written as
`PreTrainedTokenizerFast`. Eighteen random configurations of six families were exported and loaded in Transformers 4.57.6 and 5.27.1.
Token ids were equal, and log-probabilities within 2.4e-6 of the source. Version 4 warns of unknown keys in `rope_scaling`, and is right anyway.

The export builds its empty model with eager attention, which accepts `output_attentions`, so stored jobs with that option export too.
`prepare` ends with a trial export without weights. Of 16 odd configuration options tried, none now fails only at export.

Merging adapters would need PEFT, or a second implementation of its variants. They are refused, with the merge command.
