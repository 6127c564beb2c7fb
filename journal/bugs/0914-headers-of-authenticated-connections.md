# The limit on header memory covered only anonymous connections

**Found by.** A review of the fix in 0706.

**Symptom.** After one valid request each, 20 connections kept 1 MB of unfinished headers each, and none was closed. A server allows 16,384.

**Cause.** The listener stopped counting at the first valid token, since it could not distinguish headers from uploads.

**Fix.** It follows the parser to find where each body ends. Authenticated connections share their own 32 MiB, and each is charged for its largest
head. The read that completes a head is not charged, so an ordinary device is never closed.

**Test.** `test_authenticated_headers_share_one_memory_limit`.

**Cost.** The listener reads aiohttp's private queue of parsed requests.
