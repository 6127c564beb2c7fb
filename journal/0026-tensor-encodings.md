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

**Later decision: int4 updates.** On 24 servers the update broadcast, which follows the compute, took about 250 ms
a round. Muon's updates now have 15 levels, clipped at 2.7 times the row's RMS, which halves their bytes. Vectors
keep int8. Held-out accuracy from `splittune compare` on MaintNorm, frozen fronts, 280,000 tokens, three seeds:

| Steps a round | int8 | int4 |
|---|---|---|
| 64 | 49.41; 49.28; 49.18 | 49.51; 49.45; 49.42 |
| 8 | 49.84; 49.54; 49.79 | 49.83; 49.63; 49.55 |

On the validation split, int8 against int4 gave 47.75 and 47.58 on Banking77 (47.56 and 47.52 at 4 steps a round),
and 40.33 and 40.40 on GCIDE at 180 steps a round.

**Wrong guess.** Muon amplifies small singular values up to 480 times, so quantizing its input, the gradient or
the momentum, was expected to cost accuracy. Sampling noise is evidently larger still.
