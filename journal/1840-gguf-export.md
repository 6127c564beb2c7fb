# Exports for llama.cpp, and with 16-bit weights

**Problem.** No export ran in llama.cpp. Its converter recognizes a byte-level tokenizer by a hash of the ids of a test text, and trimming changes those ids.
An export was also twice the size of its 16-bit source.

| Option | Result |
|---|---|
| Keep the source's tokenizer files, and use llama.cpp's converter | Not built. It cannot work with a trimmed vocabulary, and conda-forge's package has no converter. |
| Pad a trimmed model back to the source's vocabulary | Not built. The source's tokenizer produces tokens that the trimmed one splits, and the model never trained on them. |
| **Write the file with the `gguf` package** | Chosen. The canonical weights already have one layout for all families, so only names and the order of rotated rows differ. |

The tokenizer's algorithm is selected by its definition: the patterns that split a text, and `ignore_merges`. A SentencePiece tokenizer gets scores from the order of its
merges. llama.cpp merges any two tokens whose concatenation is a token, so a tokenizer that lacks such a merge is refused. Whatever has no equivalent is refused
before the download. llama.cpp has no architecture with OPT's ReLU and learned positions.

**Method.** llama.cpp b9222 from conda-forge, with its default float16 cache. `llama-perplexity` cannot score single notes, since it scores only the second half of fixed windows.
`benchmarks/support/llama_server.py` instead forces each label with a bias, and reads the probability that the server reports from before the bias.

One server trained on MaintNorm with 8 devices: 600 steps of Pythia-70m with 4,096 tokens, and 60 steps of SmolLM2-135M-Instruct with its whole vocabulary and adapters of rank 16.
[The manual](../docs/export.md#accuracy) has the losses in llama.cpp; in float32 they are within 0.0006 of `evaluate`'s. These are `evaluate`'s on all 2,293 held-out notes:

| Model | Base | float32 | float16 | bfloat16 | MiB in float32; 16 bits | Seconds of one `export` on two busy cores |
|---|---|---|---|---|---|---|
| Pythia-70m | 7.6099 | 3.6060 | 3.6060 | 3.6057 | 89; 45 | 7 to 9; GGUF 6 |
| SmolLM2 | 7.4717 | 6.7501 | 6.7505 | 6.8731 | 625; 314 | 10 to 13; GGUF 11 to 12 |

**Wrong guess:** that the source's type would be a safe default. bfloat16 lost a sixth of SmolLM2's gain. The likely cause is that its weights start on bfloat16's grid, so an update below half
a step is rounded back to the base. A successor job also starts from an export, so the default stays float32.

**Tokenizers.** Each published tokenizer below was given a random model, with its whole vocabulary and trimmed to 4,096 tokens. Those of Llama 3 and Mistral were converted from
the files in their makers' packages, `llama-models` and `mistral-common`. The texts were the 5,366 held-out notes of MaintNorm and Banking77, and 1,000 random strings
of spaces, digits, contractions and five scripts. The table counts the texts whose ids in llama.cpp differ from a device's.

| Tokenizer | Notes, whole; trimmed | Random strings, whole; trimmed | The texts that differ |
|---|---|---|---|
| Pythia, SmolLM2, Llama 3 | 0; 0 | 0; 0 | |
| Mistral 7B | 0; 0 | 159; 159 | Each starts with a space or has two in a row. llama.cpp always adds a space, and Transformers 5 only if there is none. |
| Mistral Nemo | 0; 0 | 12; 10 | The shortest five have Devanagari. llama.cpp's pattern omits combining marks. |

In Transformers 5, the untrimmed exports of all five encoded and decoded all those texts as their sources did, apart from the start token that an export adds if its source has none.
Qwen's and Llama 2's published tokenizers were not available; the tests use small ones with their patterns.

**Cost.** `make test` installs llama.cpp with MKL, which takes 0.9 GB, and needs conda, mamba or micromamba for it. The tests take about a core-minute.
