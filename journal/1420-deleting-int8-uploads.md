# Deleting the int8 front and int8 uploads

**Problem.** With the int8 front, 78 of 9,000 scalars are off by more than a standard deviation, even if uploads are not rounded and the
back is float32 ([1301](1301-int16-forward-products.md)). The front served only int8 uploads. Release 0.3.1 made both optional
([0654](bugs/0654-scalars-with-the-wrong-sign.md)), but a default pool still acked an int8 upload that its grant had excluded.

**Decision.** Both are deleted. The negotiation (`Grant.encodings`, `StepPayload.encoding`) stays for the 14+10-bit encoding of 1301.
`experiments/removed/int8_front.patch` and `int8_uploads.patch` restore them.

## The answer to an int8 upload

Int8 was the default of 0.2.0 and 0.3.0, so an upgrade under load meets such uploads.

| Answer | What a released device does | Result |
|---|---|---|
| `malformed`, by removing the name from `Encoding` | Stops. A retry of a committed step could not be decoded. | Read, not tried |
| A new cause | Cannot decode it | Read, not tried |
| `invalid_payload` | Splits the step, or skips its only note | Tried: a device of 0.3.0 trained 712 of 956 tokens |
| The refusal `stale` | Computes the step again. A refusal has no message, so a client that ignores the grant would retry forever without a reason. | Read, not tried |
| **`invalid_ticket`** | Calls `begin`, and computes the same notes again. It keeps the upload's record, in case an earlier attempt commits. | Devices of 0.3.0 and 0.3.1 trained every token once |

The server looks for the step's ack before it applies the rejection, as for any invalid payload, so a retry of a committed step gets that ack.

`verify --deep` stops at the first recorded int8 payload, and reports the recomputed promises as unverified. Keeping a decoder would not help,
since the engine no longer has the int8 forward products that scored those steps.

## `front-int8.onnx` in stored jobs

**Wrong guess:** that servers must keep offering the file, because a device of 0.3.1 compares every file that it holds with the job's list. On a
difference it only logs a warning, finds nothing to download, and loads its bundle again. So servers do not list the file, and no device
downloads it. That device logs the warning once at each start, until it is upgraded or the file is deleted.

## Cost

None for a default job of 0.3.1. A job with `uses_int8_passes` uploads 66 instead of 35 kB a step. `benchmarks/device/front_cost.py forward-only --steps 200`
on the reference job, alternating, on a 32-core machine with a load of about 100:

| Front | ms a step | Peak MB |
|---|---|---|
| Int8, release 0.3.1 | 9.2, 8.5, 9.2 | 138 |
| Float32 | 17.3, 19.0, 17.1 | 109 |

**Tests.** `test_int8_upload_is_rejected_unless_its_step_has_committed` got an ack before the change. `tests/upgrade/test_int8_uploads.py` holds
uploads of released devices across an upgrade. `test_deep_mode_cannot_recompute_int8_payloads` covers `verify`.
