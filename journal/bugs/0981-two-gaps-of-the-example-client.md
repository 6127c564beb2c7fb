# Two gaps of the example client

**Found by.** An independent, model-labelled reading of the code, and reproduced.

**Symptom.** It uploaded again after 20 s, whatever the grant's `ack_timeout_seconds`. With no step left to take, it exited with 0 on `paused`,
although the pool lacked its acks.

**Cause.** It ignored that key. It assumed that `paused` follows the check of the chain hash, which is untrue while a pool waits for `confirm-access`.

**Fix.** A `submit` has at least the grant's timeout, and the client compares its log with the history before that exit.

**Test.** `test_submit_has_the_timeout_of_its_grant` and `test_client_checks_its_log_before_it_exits_on_paused`.

**Cost.** The client waits for `confirm-access`.
