# Exports that score as evaluated, and repeatable outputs

## The end-of-text prefix

**Problem.** Training and `evaluate` put each note between two end-of-text tokens. The exported tokenizer added
nothing (Pythia) or another token (Llama's `<s>`). A trained Pythia-70m scored 46.6% with the prefix and 33.7%
without. The test of the export had added the prefix by itself, so it could not notice.

| Option | Verdict |
|---|---|
| `add_bos_token=True` in the tokenizer's configuration | Transformers 5 drops the key when it saves and loads |
| A post-processor, written by `prepare` | Leaves existing jobs wrong |
| A post-processor that also appends the final token | `generate` would continue after the note's end |
| A prefix-only post-processor, written by `export` (chosen) | Also right for jobs of 0.1.0 |

`split_special_tokens=True` would match training for a note that spells a special token, but it breaks chat
templates and `note + tokenizer.eos_token`, so it stays off. Jobs of 0.1.0 did not store the chat template, so
their exports have none.

Untrained exports on 100 generated notes, as loss and accuracy:

| Model | `evaluate` | `model(**tokenizer(text))` before | After |
|---|---|---|---|
| Pythia-70m, 4,096 tokens, prepared by 0.1.0 | 3.7344, 22.81% | 3.9119, 18.73% | 3.7344, 22.81% |
| SmolLM2-135M-Instruct | 2.7441, 57.30% | 2.4220, 57.38% | 2.7441, 57.30% |

The "before" column omits each note's first label, which has no input without the prefix.

`is_causal=false` is refused, because packed notes and next-token labels need a causal mask. For `rotary_pct=0`,
an empty frequency list already means learned positions; one frequency of 0 is the identity and changes no format.

## Output directories

**Problem.** Entries move into the output directory one by one. A signal between two renames left a directory that
was neither complete nor empty, and SIGTERM skipped the cleanup altogether.

| Option | Verdict |
|---|---|
| Stage beside the directory and rename once | Impossible for a mount point or an unwritable parent |
| Block signals during the renames | Does nothing for SIGKILL or a failed fsync |
| List the moves in a lock file, and undo them (chosen) | One mechanism for exceptions and crashes |

On a tmpfs that grew in steps of 12 KiB (36 for `backup`), all 189 failing runs of `prepare`, `export` and
`backup` printed one line and left no file, and the next run with enough space succeeded.
safetensors and tokenizers report a full disk with exceptions that are not `OSError`, which caused the tracebacks.

## Dependency ranges

Transformers has an upper bound because we depend on its models' tensor names, which changed within version 5,
and on their rotary modules. Numba has one because the kernels use `numba.core`. Raise either after
`pytest tests/model tests/preparation` passes with the new version.

The lower bounds were installed together, and the model, preparation, transport, storage and server API tests run
on them. That found one more bad bound: msgspec 0.19 gives every decoded memoryview the length 8, so a joining server
took an empty update for a real one and exited. Transformers forces newer tokenizers and safetensors on servers, so a
device install was checked apart: with 0.21.0 and 0.5.0 it gave the same token ids and front digest.
