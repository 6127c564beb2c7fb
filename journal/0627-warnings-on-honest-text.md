# Honest text can still raise `regression` or `outlying_site`

**Found by** reading [0176](0176-outliers-and-warnings.md), and reproduced with chosen losses. **This is open.**

**Symptom.** A new site whose text stays worse than a uniform guess for 32 of its rounds is named. One device with other text
raises `regression` if it sends most of its site's recent first-pass tokens.

| Considered, not built | Why not |
|---|---|
| Exempt a site whose loss is falling | The loss of wrong labels should fall too, towards that of a uniform guess. The pool keeps no text, so the two have the same figures. |
| Wait for more rounds | It delays every true warning, and only moves the limit. |
| A median over devices for `regression` | It needs stored figures for each device and site, and step records have no site. |

Both warnings meet their documented conditions, and end by themselves once the model has learned the text.

**Tests,** expected to fail: `test_site_whose_unfamiliar_text_is_learned_slowly_is_not_named`, `test_one_device_with_other_text_raises_no_regression`.
