# Three contradictions of the manual

**Found.** A model-labelled list of the documents' promises.

**Cause.** The manual advised a `--timeout-seconds` that three commands lacked, said that devices of any release survive an upgrade, and
that a device can restore its log before `confirm-access`.

**Fix.** `backup`, `export` and `verify` have the option. The other two sentences now state what the code does.

**Test.** `tests/operations/recovery/test_documented_procedures.py` passes the option to `backup`.

**Cost.** None.
