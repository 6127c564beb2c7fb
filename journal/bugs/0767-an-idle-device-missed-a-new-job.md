# An idle device missed a new job

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** With its first server down, `device --steps 5` exited with no step.

**Cause.** One failed request counted as no news for 5 minutes.

**Fix.** The poll tries as many times as it knows servers, and again after 30 s if all fail.

**Test.** `tests/device/test_idle.py`: `test_idle_device_asks_another_server_for_a_new_job`.

**Cost.** Without a network, an idle step takes those attempts.
