# Honest text raised `regression` or `outlying_site`

**Found by** reading [0176](../0176-outliers-and-warnings.md), and reproduced with chosen losses.

| Symptom | Cause | Fix |
|---|---|---|
| One device with other text raised `regression` or `overfitting`, if it sent most of its site's recent first-pass tokens. | The site's loss is a mean over tokens. | Each site has 8 more means, each without the device keys of one remainder. All that have enough recent tokens must have risen too ([1060](1060-stopped-devices-hid-a-regression.md)). |
| A new site was named if its text stayed worse than a uniform guess for 32 of its rounds. | The score ignored whether the model was learning the text. | Below 32, the score starts again when the site's loss has fallen by 0.75. A loss counts with at most 16, so that can happen only about 10 times. |

**Measurements.** The reference model, trained on generated notes, got one step a round from a new site, at the learning rate of an old job. Random and shuffled labels were named after
32 rounds, with and without the fix. GCIDE, MaintNorm and Japanese text began at losses of 8.3 to 12.2 and were named by neither rule, so the second symptom was seen only with chosen losses.
With noisy losses around 12, 14 of 20 sites were named after 32 rounds and the slowest after 62.

| Rejected | Reason |
|---|---|
| A fall of 0.25 | It is within the noise of a new site's mean. |
| Accuracy as the sign of honest text | Shuffled labels had 36 correct tokens in their first 32 steps, as did GCIDE. |

**Limits.** Text that stays far above a uniform guess and falls more slowly has the figures of wrong labels, and is still named. Other text on a site's only
active device has the figures of a worse model, and raises `regression`.

**Tests.** `test_site_whose_unfamiliar_text_is_learned_slowly_is_not_named` and the four after it, and `test_statistics_of_an_earlier_release_continue`.

**Cost.** The statistics have two optional fields, with 392 bytes a site. The status has `trimmed_loss`.
