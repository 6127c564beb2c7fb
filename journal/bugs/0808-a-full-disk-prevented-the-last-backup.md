# A full disk prevented the last server's backup

**Found by.** An independent, model-labelled test of the core.

**Symptom.** The only surviving server had a full disk, so the model was only in its memory, and `backup` was refused.

**Cause.** `GET /state` first writes a temporary file, so that a slow client holds no version.

**Fix.** A server that is not serving and cannot write that file sends the state from memory. It closes the connection if a later version
commits, and the client retries.

**Test.** `tests/faults/test_last_server_backup.py` and `tests/server/api/test_streamed_parts.py`.

**Cost.** Such a response has no `Content-Length`.
