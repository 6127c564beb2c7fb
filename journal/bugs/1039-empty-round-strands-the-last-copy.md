# A server that missed an empty round could not save the model

**Found by.** An independent, model-labelled test of the fix in [1033](1033-stop-discards-the-last-copy-in-memory.md).

**Symptom.** In an idle pool one disk failed, the others committed the empty round of the new epoch, and they were then lost. The survivor had every acked
step in memory, but `backup` failed, SIGTERM ended it at once, and a new disk did not restore the pool.

**Cause.** A server with a failed disk cannot verify its history, so it copies no further round. The lost servers had the only logs of the empty one.

**Fix.** The record shows that such rounds changed only the version number. Once no peer is current, a server that has verified its history applies them
without a source. The wait before an exit also treats its version as current.

A further independent test found that `recover-metadata` refused the saved version, whose manifest only the lost servers had. A server with a failed disk now
fetches the manifest of each such round within 0.25 s.

**Test.** `tests/simulation/test_last_copy.py`, `test_server_with_a_failed_disk_saves_the_model_although_it_missed_an_empty_round`.

**Cost.** None. A server that missed a round with steps still lacks those.
