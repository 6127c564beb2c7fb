# Numerical tests that were loosened

An independent, model-labelled reading of the journal found two.

| Test | Verdict | Now |
|---|---|---|
| Swapping the passes negates the scalar. After failures it bounded only the mean and the deviation in int8. | The system was wrong ([0654](0654-scalars-with-the-wrong-sign.md)). | Each default scalar is within 2e-5, against the earlier 0.05. With the optional `precision = "int8"`, each of 2,000 errors is below 0.45 over the root of the step's tokens; the largest of 20,000 was 0.42. |
| A Muon update's relative error rose from 0.118 to 0.35. | The default changed from 4 bits to 2, and no quantizer with 4 levels gets below 0.343 on normal values. | 0.35 stays for 2 bits. The bound for 4 bits is 0.118 again, instead of 0.12. |
