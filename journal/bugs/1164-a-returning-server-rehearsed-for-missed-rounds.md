# A returning server rehearsed for the rounds that it had missed

**Found by.** An independent, model-labelled test of the pool.

**Symptom.** One of three servers was paused for 25 s while a site was absent. The pool generated 0.387 tokens for each token of a device, with `rehearsal_ratio = 0.35`.

**Cause.** The server took its share of all tokens since its last round. The other members had already divided those among themselves.

**Fix.** New tokens make no rehearsal due if the ledger has advanced by more rounds than the server took part in. The same run now gives 0.327, as without the pause.

**Test.** `test_returning_server_does_not_rehearse_for_the_rounds_that_it_missed` in `tests/server/test_rehearsal.py`.

**Cost.** The server also omits its share of its first round after the return.
