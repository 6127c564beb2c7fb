# Encodings of gradients, updates and optimizer state

**Problem.** In each round a server sends its whole gradient and receives every update, and each update and
optimizer state goes to three disks. At bf16 each is 29 MB, and the exchange bounds the round rate (0002).

Validation accuracy, one seed, method as in 0025. int8 and int4 have one scale per row.

| Tensor | Corpus, tokens a round | Wide format | int8 | int4 |
|---|---|---|---|---|
| Update | MaintNorm, 1,000 | 48.82 (bf16) | 48.77 | |
| Update, prototype | MaintNorm, 1,000 | 48.33 (fp32) | 48.55 | 48.58 |
| Update, prototype | GCIDE, 8,000 | 38.80 (fp32) | | 38.79 |
| Momentum | MaintNorm, 1,000 | 48.78 (bf16) | 48.77 | |
| Momentum, prototype | Banking77, 160 | 47.06 (fp32) | 47.12 | |
| Gradient | MaintNorm, 1,000 | 48.77 (bf16) | 48.85 | |
| Gradient | Banking77, 1,000 | 47.55 (bf16) | 47.59 | |
| Gradient | GCIDE, about 8,000 | 40.31 (bf16) | 40.33 | |

**Decision.** int8 for all three, with no error feedback. A round logs 29 MB instead of the 63 MB of bf16 with
AdamW on the head, and a server's exchange is 29 MB instead of 59 MB.

A row's scale is rounded to 8 significant bits. Its product with an int8 value is then exact in fp32, so applying
an update rounds once, with or without fused multiply-add, and gives the same bits on every CPU.

int4 updates would save another quarter of the exchange. They exist only in
`experiments/optimizer_variants.py`, because the kernels address whole bytes.

**Wrong guess.** Muon amplifies small singular values up to 480 times, so quantizing its input, the gradient or
the momentum, was expected to cost accuracy. Sampling noise is evidently larger still.
