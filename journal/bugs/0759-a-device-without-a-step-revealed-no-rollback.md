# A device without a step revealed no rollback

**Found by.** An independent, model-labelled reading of the journal and the code.

**Symptom.** `--steps 0` and `complete` stopped as `diverged`, or archived the log, without the pool noticing that it had lost acks.

**Cause.** Only `begin` carries the device's last ticket.

**Fix.** When the history shows a divergence, the device first sends `begin`, and waits while the pool is `unavailable`.

**Test.** `tests/device/test_idle.py`: `test_device_shows_its_ticket_before_it_adopts_a_shorter_list`.

**Cost.** None.
