# One learning-rate rule without a budget

**Problem.** 0101 showed that a falling rate with an average of the weights matches a planned run, but its peak rate still
read the budget. One rule must serve rounds of 30 to 200,000 tokens, and jobs of 30,000 tokens to months.

**Rule.** The released rule was already `sqrt(B / (8192 * sqrt(budget / 1M)))` times a linear decay. The new one puts the
tokens so far, `T`, in the budget's place, drops the decay, and uses 36,000, so that the rate is `1e-4 * sqrt(B) / T ** 0.25`
up to the cap. By arithmetic that is within 25% of 0101's "root" rule at the end of both of its runs. It needs no round count, so a
pool may change its round size at any time. It does not limit a round's size either, so a new pool is never throttled.

**Method.** A prototype drove the production engine in bfloat16 on cached activations of the base front, with 1,024 tokens a
round (2M: 4,096) and one seed. Cells are held-out accuracy (loss), with `average_power=4`.

| Rate | MaintNorm, 30k | 300k | GCIDE, 30k | 300k | 2M |
|---|---|---|---|---|---|
| **As chosen** | 43.3 (3.42) | 50.2 (3.11) | 30.0 (3.99) | 36.9 (3.36) | 42.4 (2.92) |
| Half (2M: 0.6 times) | 42.8 (3.46) | 49.9 (3.10) | 30.3 (3.89) | 37.0 (3.34) | 42.2 (2.93) |
| Full training, best run | 43.6 (3.63) | 50.0 (3.33) | 30.1 (4.12) | 37.2 (3.36) | 42.8 (2.91), `8e-4:8192` only |

| `average_power` | MaintNorm, 30k | 300k | Banking77, 300k | GCIDE, 30k | 300k | 2M |
|---|---|---|---|---|---|---|
| 1 (2M: 2) | 43.3 (3.44) | 50.6 (2.91) | 49.2 (2.21) | 30.1 (3.95) | 36.8 (3.37) | 42.2 (2.92) |
| 4 | 43.3 (3.42) | 50.2 (3.11) | 49.0 (2.23) | 30.0 (3.99) | 36.9 (3.36) | 42.4 (2.92) |
| 8 | 43.1 (3.43) | 49.9 (3.20) | 48.9 (2.25) | 29.6 (4.02) | 36.8 (3.37) | 42.4 (2.92) |

Both optima are flat. Repeated notes favour a longer average and new text a shorter one, so the default is 3. The new schedule also
removed the excess held-out loss on small corpora: MaintNorm at 300,000 tokens fell from 3.55 to about 3.1.

Full training's candidates at 30,000 tokens were Muon at 2e-4 to 2e-3 with batches of 324 to 1,296 tokens, and one AdamW
run on GCIDE. At 300,000 tokens of GCIDE, `4e-4:2048`, `7e-4:2048` and `1.2e-3:4096` gave 37.1, 37.2 and 36.7.

At 8M tokens of GCIDE, the int8 engine with the midpoint gradient and 8,192 tokens a round gave 46.0 (2.66), where the linear
schedule had given 45.4 (2.72) with 31,000 a round. Smaller rounds explain some of that, and would probably help full
training too. A full run with 12,288 tokens a batch was stopped at a third for lack of CPU time. A running pool with 160 devices,
their own fronts and 2,650 tokens a round gave 45.7 (2.69).

## After months

The fourth root falls slowly: 1,000 times the tokens give a sixth of the rate. The average's window is the larger problem,
since it grows with the job's age. Both stop changing at `horizon_tokens`. 10 billion tokens are a few days of a fleet of 60,000,
so the window then covers about a day of shifts. This is reasoning, not measurement. A constant rate lets the weights' norm grow
without bound. Weight decay would stop that, but an update is computed without the weights, and nothing here runs long enough to
tune it.

## Rejected

- The linear schedule for new jobs with a budget. It gains nothing, and `extend` makes its rate jump. It remains for jobs of
  format 1, whose rate must stay continuous.
- Weighting by device diversity (0027). It would slow a device with 90% of the notes by a factor of 32, and the average protects the
  other devices instead (0167).
