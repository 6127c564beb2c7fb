# The automatic pin depended on the warnings alone (partly open)

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** Damage that raised no warning reached the pin within two intervals, and a false warning that never ends keeps the pin old.

**Cause.** Only the warnings told the pool whether a model was good.

**Fix.** The pin generates about 2,000 tokens of notes, and it and the candidate score them in a process of their own. The candidate is dropped if its loss exceeds the
limit of `regression`. Devices' uploads would be better evidence, but the pool must not keep them after their round.

`experiments/training_quality/pin_candidates.py` gave these losses in one run of the reference model on Banking77:

| Training between the pin and the candidate | Their tokens, in thousands | Held-out notes | The pin's notes | Limit |
|---|---|---|---|---|
| Healthy | 151, 251 | 2.43 to 2.37 | 2.18 to 2.45 | 2.82 |
| A second site joins | | to 2.46 | to 2.47 | |
| Only the second site, without rehearsal | | to 3.96 | to **3.85** | |
| 300 notes repeat | | to 4.36 | to **4.33** | |
| Half of the labels are shuffled | | to 2.93 | to **2.96** | |
| All are | | to 5.03 | to **5.01** | |
| A learning rate of 0.1 | | to 2.92 | to **3.11** | |
| Healthy | 40, 151 | 2.66 to 2.43 | 2.68 to 3.15 | 3.42 |
| Healthy | 11, 40 | 2.96 to 2.66 | 2.94 to 3.40 | 3.73 |
| Healthy | 11, 151 | to 2.43 | to 3.69 | |
| Healthy | 2, 11 | 3.67 to 2.96 | 3.23 to 4.07 | 4.08 |
| Healthy | 2, 151 | to 2.43 | to **4.99** | |

An early pin generates text that a better model rejects. The comparison is therefore skipped for a candidate with over four times the pin's tokens, which also ends any false refusal.

On a server process without rehearsal, MaintNorm followed Banking77 and raised no warning. The pin's accuracy on Banking77 fell from 41% to 24% before the fix, and now stays at 42%.

**Still open.**

- Damage passes if it stays below the limit in each interval, or lasts until the tokens have quadrupled. Healthy training raises the loss by up to 0.5, so the limit cannot be much lower.
- No limit separates the two. Healthy training from 11,000 to 151,000 tokens raises the loss by 0.75, and half-shuffled labels by 0.78, so an older
  reference than the pin would also refuse healthy models. The difference is the loss on real notes, which the pool must not keep. With `--heldout` it has
  such notes, and `regression` then compares with the lowest loss of the whole job.
- For the same reason, a passed comparison does not overrule a warning. A false one that lasts still keeps the pin old; [0627](0627-warnings-on-honest-text.md) removed two causes.

**Tests.** `test_pin_is_the_last_good_model_without_a_warning` and those after it. `test_gradual_damage_does_not_reach_the_pin` and `test_pin_advances_during_a_false_warning` are expected to fail.

**Cost.** Once an interval, one server uses a core and the memory of one rehearsal teacher. If that process fails, the pin waits for the next poll. A model that forgets a large site on purpose,
because the site is paused, also keeps the pin old.
