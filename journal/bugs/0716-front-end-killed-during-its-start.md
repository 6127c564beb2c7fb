# A front end that was killed during its start ended the server

**Found by.** An independent, model-labelled reading of the code.

**Cause.** Any exit before the first report counted as a permanent failure.

**Fix.** The server ends only after five failed starts in a row.

**Test.** `test_front_end_that_is_killed_while_it_starts_is_replaced`, on real processes.

**Cost.** A broken installation reports its error five times.
