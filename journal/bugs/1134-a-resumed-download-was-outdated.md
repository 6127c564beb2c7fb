# A resumed download of the history was outdated

**Found by.** An independent, model-labelled review of [1092](1092-a-download-ignored-the-timeout.md).

**Symptom.** After a `synchronize` had timed out, the next one omitted the acks that the pool had got in between. After a restore in between, it applied
acks that the pool no longer had.

**Cause.** The newest page, and the chain hash that verifies the download, came from the first call.

**Fix.** A resumed download first asks for later acks. It keeps its pages only if those acks extend their chain hash to the pool's.

**Test.** `test_resumed_download_has_the_pools_current_acks` in `tests/device/test_waits.py`.

**Cost.** One more request for each resumption.
