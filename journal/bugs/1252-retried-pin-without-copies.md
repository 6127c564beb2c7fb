# A retried pin reported success without checking its copies

**Found by.** An independent, model-labelled reading of the code, and reproduced on three servers.

**Symptom.** After the first attempt had committed and its files were gone, a retry returned that pin with status 200.

**Cause.** The retry replicated its own file, whose command the ledger ignores.

**Fix.** It also confirms the copies of the pin that it returns.

**Test.** `test_retry_succeeds_only_if_the_pin_of_the_earlier_attempt_has_its_copies`.

**Cost.** A retry reads the pinned file on three servers.
