# A duplicate took the member id of a slow server

**Found.** A model-labelled review of the code, then reproduced in the simulation.

**Cause.** A starting server waited 1 s for the registered process to answer its probe.

**Fix.** It waits for six polls, each of which reads the store, so a slow store extends the wait. The changed random stream also showed that
a resumed predecessor could displace a new member's heartbeat before its peers had polled the registry; a member's heartbeat of a later
epoch now wins.

**Test.** `test_server_that_answers_after_two_seconds_keeps_its_member_id` in `tests/simulation/test_histories.py`, and
`tests/simulation/test_member_ids.py`.

**Cost.** A replacement at a new address starts 2 s later.
