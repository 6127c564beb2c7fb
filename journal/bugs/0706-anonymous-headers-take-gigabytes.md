# Anonymous headers took gigabytes

**Found by.** An independent, model-labelled test of the front end.

**Symptom.** 1,500 connections without a credential took the front end from 65 MiB to 3,128 MiB.

**Cause.** Each could hold 1 MB of unfinished headers twice, and only their number had a limit.

**Fix.** Anonymous connections share 32 MiB, with a charge for each line. Beyond that, the listener closes the oldest of those that have
sent over 4 KiB, so one request may still have the documented headers. Each connection's TLS input buffer has one record instead of four.

**Test.** `test_anonymous_headers_share_one_memory_limit`. With 4,096 real connections and a full limit, the front end has 249 MiB and its
server 363 MiB, against an estimate of 627 MiB. With the larger buffers, the front end had 405 MiB.

**Cost.** An upload takes one read for each 16 KiB instead of each 64 KiB. Its effect on speed was not measured.

**What failed.** The first fix closed the largest. An independent, model-labelled test showed that this was a device's first upload, before
the check of its token: 20 of 20 were aborted. Now none is.
