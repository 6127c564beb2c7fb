# A balancer mixed damaged ranges into every download

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** One of three servers had 4 MB of damage in `front.safetensors`. Behind nginx or a terminating HAProxy, 15 of 15 new devices exited.

**Cause.** The balancer spread a file's ranges over all servers, so every attempt had a damaged one. A server sent its bytes unchecked.

**Fix.** A server compares each range with the checksums from its start, and refuses a damaged one as `unavailable`. The device keeps its other ranges.

**Test.** `test_damaged_range_of_a_bundle_file_is_refused_until_its_repair` in `tests/server/api/test_device_api.py`. In the original case, 3 of 3 devices start.

**Cost.** A server reads each range once more, for its CRC-32. If all servers' files are damaged, devices retry until one is repaired, instead of exiting.
