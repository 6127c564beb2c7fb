# A concurrent pin raised `missing_checkpoint`

**Found by** an independent, model-labelled check of a recorded run.

**Symptom.** The status advised `pin --clear` for a pin that every server held.

**Cause.** It compared a pin that had committed during the collection with reports from before it.

**Fix.** A report names the pin to which it refers. The warning needs every serving server's report to refer to the current one.

**Test.** `test_pin_that_commits_during_a_collection_is_not_missing`. **Cost.** One field of the report.
