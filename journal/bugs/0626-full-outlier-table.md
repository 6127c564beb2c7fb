# A full table of old outliers hid every later one

**Found by** an independent, model-labelled test.

**Symptom.** After 2,100 devices had sent four outlying steps each and were revoked, another faulty device was neither named nor slowed.

**Cause.** The table kept the 2,048 highest scores, and a row leaves only through ordinary steps. A new device entered with a score
of 1, and was dropped at once. Revoked outliers also counted towards the half of all devices at which nobody is slowed.

**Fix.** 256 rows go to the most recent outliers, whatever their scores. Rows without an outlying step for an hour are dropped first, which makes
room for a larger group. Revoked outliers no longer count towards that half.

**Test.** `test_earlier_outliers_that_fill_the_table_hide_no_later_one`.

**Cost.** At least 1,792 devices can be slowed at once, instead of 2,048. The stored format is unchanged.
