# Slow downloads exhausted a server's descriptors

**Found by.** An independent, model-labelled test of the front end.

**Symptom.** 4,200 slow bundle downloads left a server unable to open its log, and kept it out of the pool.

**Cause.** Each took four descriptors of the server, and only one device's downloads had a limit.

**Fix.** The front end forwards at most 512 downloads, or a 32nd of the file limit, and refuses others as `overloaded`. Its chunks shrink as
downloads multiply, which bounds their memory.

**Test.** `tests/server/frontend/test_forwarding.py`. With 5,600 real downloads, the server had 1,565 descriptors and kept serving.

**Cost.** Devices beyond the limit wait. A download that stalls keeps its slot for 120 s. Evicting the slowest instead would keep a crowd on
one slow link from ever finishing a range.
