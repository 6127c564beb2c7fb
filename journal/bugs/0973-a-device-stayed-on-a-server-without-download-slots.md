# A device stayed on a server that refused its download

**Found by.** An independent, model-labelled reading of the code, and reproduced.

**Symptom.** A device whose bundle download got status 429 asked the same server again and again, while the others were idle.

**Cause.** Clients took every `overloaded` for a limit of the pool. The limits of concurrent downloads, history reads and predictions are each server's own.

**Fix.** After the retry-after, the Python and TypeScript clients send those requests to another server.

**Test.** `test_device_leaves_a_server_that_is_overloaded_with_reads` in `tests/device/test_server_list.py`, and
`test_client_leaves_a_server_that_is_overloaded_with_downloads`.

**Cost.** A new connection for each such refusal.
