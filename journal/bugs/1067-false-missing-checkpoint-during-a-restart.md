# `missing_checkpoint` was false during a restart

**Found by.** A lead from an independent, model-labelled test. We polled the status of real pools 17,000 times through 37 kills, pauses, pins and erased disks.

**Symptom.** Two statuses warned although three running servers had the file. All had restarted, and the only one that had loaded its ledger lacked the file.
No status had a false `missing_history`.

**Cause.** A server reports only on the pin of its own ledger. The status ignored that difference unless the server was serving.

**Fix.** While the answering server is not serving, any report on another pin makes the answer unknown. A serving pool still warns until a
returning holder has caught up, so that a server which never does cannot hide the loss.

**Test.** `test_pin_is_not_missing_while_a_restarted_pool_loads_its_ledgers`.

**Cost.** None, since [1142](1142-an-outage-prevented-a-backup-without-the-pin.md) limited this to servers that have the file.
