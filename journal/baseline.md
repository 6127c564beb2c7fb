# Baseline

The first complete version is commit `c474e08`: prepare, the replicated pool, device processes, the demo and
verification, before any work on speed. Later work is measured against it with:

```sh
splittune bench --servers 1 --server-cores 8 --compare-stock --json
```

One run on each of three otherwise idle virtual machines with 8 AMD EPYC cores and native bf16. The load was the
generator with precomputed activations, and it shared the server's cores.

| Machine | GEMM limit, GFLOP/s | Stock, steps/s | Highest steps/s | Best latency | `speedup_over_stock` | `roofline_fraction` |
|---|---|---|---|---|---|---|
| A | 2,016 | 113 | 13.9 | 67% within 2 s at 7.7 steps/s | 0.07 | 0.015 |
| B | 1,750 | 110 | 7.5 | 63% at 6.0 | 0.05 | 0.013 |
| C | 1,811 | 111 | 17.3 | 90% at 9.0 | 0.08 | 0.019 |

No rate met the target of 99% within 2 s. P1, P2, P4 and P5 passed; this load has no fronts, so it does not test P3.

On machine C a round of a few steps took about a second: 490 ms in the optimizer, 360 ms in compute, 80 ms to
persist and 60 ms to apply. That fixed cost exceeded the 0.7 s target for a round, so rounds stayed small, and
goodput under overload fell to about 6 steps/s. Much of any gain over this baseline is therefore the removal of
that defect. Stock Transformers is the more informative comparison.

Commit `4fd40c1`, with fused kernels and rounds that lengthen when their fixed cost is high, ran the same command
on the same machines just before. It acked every step within 2 s at 206, 175 and 220 steps/s. Its capacity search
stopped early (`0060`), so these are lower bounds.
