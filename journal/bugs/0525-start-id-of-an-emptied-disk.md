# An emptied disk blocked the recovery

**Found.** An independent, model-labelled test of [0504](0504-outdated-reports.md), which caused it. After disks were emptied under their running
servers and filled again, `recover-metadata` refused their new reports, whatever its options.

**Cause.** A server wrote its start id only once.

**Fix.** It writes the id and the settings again after their loss or a failed write, once the disk has the last round.
`--allow-possible-loss` accepts a report without the id.

**Test.** `test_recovery_accepts_disks_that_were_emptied_and_filled_under_their_servers` in `tests/simulation/test_histories.py`.

**Cost.** None known.
