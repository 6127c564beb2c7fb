# Equal ledgers were encoded differently

**Found.** A model-labelled review of the code, then reproduced. After a revocation of several devices, two processes exported different bytes.
Their digests were equal, and no effect on a pool was seen.

**Cause.** A command's keys were stored in the order of a set.

**Fix.** They are sorted.

**Test.** `tests/replication/state/test_ledger_encoding.py`.

**Cost.** One sort for each command.
