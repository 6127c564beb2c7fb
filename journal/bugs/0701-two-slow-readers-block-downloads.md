# Two slow readers blocked every download

**Found by.** An independent, model-labelled test of the front end.

**Symptom.** With two devices that read a bundle at 20 kB/s, no other bundle, checkpoint or backup download advanced. 100 abandoned backups
held 6.3 GB of temporary files.

**Cause.** `socket.dup()` copies the timeout, which cleared `O_NONBLOCK` on the shared description, so `sendfile` held both download
threads. The front end noticed a departed client only when it wrote to it.

**Fix.** The thread takes over the one duplicate, whose mode is never set. The front end closes its request to the server within 0.5 s of
the client. A server sends at most 8 checkpoints and 8 backups at once, and writes no file for a client that has left.

**Test.** `tests/server/api/test_downloads.py` and `tests/server/frontend/test_forwarding.py`. On real processes, `backup` and a new device
succeed beside six slow readers.

**Cost.** A ninth concurrent export is refused, and its client tries another server. Speed was not measured.
