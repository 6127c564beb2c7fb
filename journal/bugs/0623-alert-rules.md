# The alert rules missed two stops, and disagreed on the copy count

**Found by** reading.

**Symptoms.** No alert fired for `rollback` or `access_unconfirmed`, although the pool then serves no device. `SplittuneLowCopyCount` always fired
for a pool of two servers, and never for an idle pool.

**Cause and fix.** The first two had no rule, and now have one each. The third had its own threshold, and now follows `low_copy_count`, if all targets report it.

**Test.** `deploy/prometheus/alerts.test.yml`. **Cost.** None.

**A model-labelled test of this fix** found that a server which started without etcd exported 0 for `low_copy_count`, and so suppressed the alert. A server that
cannot count the copies now omits that sample (`test_server_without_the_record_exports_no_copy_count`).
