# An unreadable block was not treated as damage

**Found by.** An independent, model-labelled test of durability.

**Symptom.** On btrfs, one flipped bit hid a disk's later log entries, kept a server in `copying_history`, or ended it at its start.

**Cause.** EIO passed through the readers, and one `try` enclosed the whole loading of the log. The kernel also fails a write into part of
such a block.

**Fix.** EIO, EBADMSG and EUCLEAN read as a failed checksum, for one blob or one block of the history. Other errors, such as a missing
permission, still propagate. A failed write replaces the bad block, or the whole small file. The first attempt replaced only blocks in the
written range, and the real test still failed: a write beyond the end of a file also reads its last block.

**Test.** `tests/simulation/test_disk_monitoring.py`, `test_unreadable_file_hides_no_other`;
`tests/replication/formats/test_unreadable_blocks.py`.

**Cost.** None without damage.
