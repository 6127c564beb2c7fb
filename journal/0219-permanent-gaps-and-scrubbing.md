# Permanent gaps in the history, and scrubbing

**Problem.** A disk's history was described by one number, the prefix without a gap. After the loss of an early record on all disks,
every pass reread everything after it, every restart rewrote it, and `check-removal` failed for ever.

A disk now has a checked prefix and a list of gaps within it, both saved in the cursor file. Only the gaps are requested again.
A failed write adds a gap, which keeps the rule of journal 0115 that only synced records count.

| Option for `check-removal` | Verdict |
|---|---|
| Ignore gaps | The disk to be deleted may be the only one that can fill them. |
| An operator's command that accepts the loss | A new command and replicated state, and the operator cannot know what a stopped disk holds. |
| Each server publishes a checksum of its gaps in the roster (chosen) | A server whose last checksum equals a running server's is known to lack the same steps. Any other must be started once, which repairs the pool or proves that it cannot. |

The `missing_history` warning stays, because those devices still cannot be restored.

**Found on the way.** The history's scrubber returned to the start only on reaching the end, so above 16,384 steps/s it never
did. A test with small chunks showed it. Each pass now has a fixed end.

**The pinned checkpoint** was verified only when read, so all copies could decay unnoticed. Each server now evicts it from the page cache and
hashes it at start and then at intervals of 1,000 times that duration, at least 5 s.

## Review of `server/checkpoints.py`

This review is model-labelled; the reviewer wrote none of the file. The findings come from reading.

| Finding | Fix |
|---|---|
| Verification ran outside the lock. Of two concurrent readers of a corrupt file, the second could rename the repaired copy or fail on the missing one. | Verification and download hold the lock together. |
| A read error counted as no corruption, so an unreadable copy was never replaced and still counted. | EIO counts as corruption. |
| While the pinned file could not be fetched, for example on a full disk, expired files were never deleted. | Deletion comes first. |
| A local write error was reported as "cannot copy from any server". | The error lists each attempt's cause. |
| A failed download waited 10 s, which would now delay a join. | The delay doubles from 1 s. |

The order of copies, commit and confirmation in `pin_latest`, and expiry against a concurrent pin, had no finding.
