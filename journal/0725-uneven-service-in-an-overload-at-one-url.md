# Service is uneven in a deep overload at one URL (open)

**Found by.** An independent, model-labelled test of admission (0720). The scheduling simulation reproduces it.

**Symptom.** 2,700 devices offered three servers 30 times their capacity for 120 s, and got 2.9 steps each on average. Over three seeds,
with one first URL the median was 1, at least a tenth got none, and the most was 33 to 37. With three URLs the median was 3, and the most 5 to 7.

**Cause.** A server redirects only as many devices as fill its peers, and each server reserves turns separately.

**Why it is open.** Reservations across servers would be a new design. We have not attempted it.

**Test.** `test_thirtyfold_overload_serves_devices_equally`, expected to fail with one URL.
