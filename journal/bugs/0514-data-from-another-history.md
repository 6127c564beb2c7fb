# A running server of a lost history supplied its state

**Found.** A model-labelled review of the code. In the simulation, a server that was cut off from a restored etcd gave its later weights to
the others, which then never committed.

**Cause.** Any peer with the same `pool_id` was a source.

**Fix.** Each message names its sender's last commit. An answer counts only once the store shows that commit, and heartbeats are ignored if
three polls have not shown it.

**Test.** `test_running_server_of_another_history_supplies_no_data` in `tests/simulation/test_histories.py`.

**Cost.** A server that catches up reads the record up to once more for each commit. About 12 bytes a message.
