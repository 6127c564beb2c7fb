# Vocabulary trimming

**Problem.** Pythia-70m's head is 25.8M parameters against 12.6M in the back's four blocks, so the
reference job keeps 4,096 of its 50,277 tokens. The prototype mapped the others (1-3% of the text) to one
unknown token, which loses text and inflates accuracy. The product must round-trip any text, and should
not lengthen notes, since every cost is per token.

**Design.** Keep the byte and special tokens. Keep any other token only together with the parts of every
merge that produces it, recursively. A word whose tokens are all kept is then tokenized as before; any
other word falls back to shorter tokens.

**Which tokens.** Mean tokens per held-out note, with the training split as the sample:

| Order of selection | Size | MaintNorm | Banking77 | Generated |
|---|---|---|---|---|
| Untrimmed | 50,277 | 9.73 | 12.67 | 24.90 |
| Lowest ids (no sample) | 4,096 | 15.18 | 15.72 | 36.73 |
| Frequency as a final token | 4,096 | 10.16 | 12.83 | 24.91 |
| Frequency including inside longer tokens (chosen) | 4,096 | 10.15 | 12.83 | 24.91 |
| Lowest ids (no sample) | 1,024 | 19.53 | 21.25 | 46.20 |
| Frequency as a final token | 1,024 | 13.46 | 15.62 | 28.13 |
| Frequency including inside longer tokens (chosen) | 1,024 | 13.20 | 15.40 | 28.09 |

Having a sample matters: without one, notes are 24-56% longer than untrimmed, and with one 0-4%.

**Wrong guess.** Counting uses inside longer tokens measures exactly what a merge saves, so it was
expected to beat plain frequency clearly. It gains nothing at 4,096 tokens, where almost the whole sample
fits, and at most 2% at 1,024. It stays because it is three lines.

**Limits.** The trimmed tokenizer round-trips what the original does, no more. Pythia's normalizes to NFC.
SmolLM2's lacks tokens for some bytes, among them six ASCII control characters, which it drops before
and after trimming.
