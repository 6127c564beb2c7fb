# An upgraded small pool kept two copies when it grew

**Symptom.** A pool of 0.3.1 with two to four servers was upgraded and then grew to 24. It would have acked with two members, where 0.3.1 required three
from five members on.

**Cause.** `derive_policy` stored two copies as the configured count, as if the operator had chosen them.

**Fix.** The configured count is the default, and the current count rises only in an epoch with more members than the pool has had. That changes no other
pool, whose current count is below the configured one only while it equals that number. A flag for the old threshold of five would have been exact, but is a
stored field that only old pools use.

**Also fixed.** The first epoch of a `--single-server` and one joiner had two members and a stored policy of three copies. That policy now falls to what
they can meet, as it does if the single server comes first.

**Tests.** `test_small_released_pool_needs_two_copies_until_it_grows` and `test_first_epoch_of_a_single_server_and_a_joiner_meets_its_policy`.

**Cost.** An upgraded pool needs three copies already after a growth to three or four servers, or after a restore, unless `set-durability` has chosen two.
