# An idle device ignored a divergence

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** After a restore, an idle device kept acks that the pool lacked, even with `--reset-on-divergence`.

**Cause.** Its poll compared only the job id.

**Fix.** The poll is a `history` request, which also reveals a new job and a missed ack.

**Test.** `tests/device/test_idle.py`: `test_idle_device_notices_divergence`.

**Cost.** An idle device sends `history` as well as `job` every 5 minutes.
