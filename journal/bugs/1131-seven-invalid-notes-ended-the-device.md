# Seven invalid notes ended the device at every start

**Found by.** An independent, model-labelled review of [1095](1095-a-rejected-step-cost-its-notes-their-passes.md).

**Symptom.** With seven notes above `max_activation` among 60 valid ones, a restarted device exited with `invalid_payload` and never took a step again.

**Cause.** Invalid notes have no pass, so a restart puts them first. Each now costs a rejection of its own, and 8 without an ack ended the device.

**Fix.** The limit is 256, which tolerates more notes than 8 whole steps did. It stays, because a front that has drifted beyond the limit needs an error.

**Test.** `test_restarted_device_skips_many_invalid_notes_in_a_row` in `tests/device/test_replacement.py`, and
`test_rejection_of_every_upload_raises` in `tests/device/test_device.py`.

**Cost.** A device with an invalid front sends up to 256 uploads before it exits. For fewer notes, see [1260](1260-a-device-with-only-invalid-notes-exited-successfully.md).
