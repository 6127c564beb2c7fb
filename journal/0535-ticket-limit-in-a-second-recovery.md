# A second recovery dropped the ticket limit

**Found.** An independent, model-labelled test of [0531](0531-later-but-not-latest-disks.md). After a further recovery under a new prefix,
a ticket that proved a loss stopped nothing.

**Cause.** The limit was inherited only from the record under the same prefix.

**Fix.** It is inherited from any record of the pool. Still open: no log has the limit, so a recovery into an erased etcd drops it.
Storing it in the manifests was not tried.

**Test.** `test_second_recovery_keeps_the_ticket_limit` in `tests/operations/recovery/test_commit_record.py`. Its case with an erased etcd is expected to fail.

**Cost.** None.
