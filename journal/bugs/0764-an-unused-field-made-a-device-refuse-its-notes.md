# An unused field made a device refuse its notes

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** A row whose `site` was an object ended the device.

**Cause.** The reader validated the device and site columns for every caller.

**Fix.** A device's reader uses only the text column.

**Test.** `tests/device/test_note_source.py`: `test_fields_that_a_device_does_not_use_may_have_any_value`.

**Cost.** None.
