# One server's invalid host name ended every other server

**Found by** an independent, model-labelled test of the contracts with outside parts.

**Symptom.** A server was added on a machine whose host name has a label of 64 characters. All three members exited with
`must have the form HOST:PORT`, and again after their restart, because the registration stayed in etcd.

**Cause.** `serve` validated only explicit addresses, not the default that it derives from the host name. On every peer, the first heartbeat
to that address raised in `Sender.__init__`.

**Fix.** `serve` and `doctor` validate the addresses that would be advertised, and name the option to set. `TcpNetwork.send` drops a message
to an invalid address, with one warning.

Extreme values in every other field showed two more exits. An undecodable registration raised in each poll of the registry; it is now
ignored, and its owner writes it again. A large version in a heartbeat's `LogCoverage` sized a Python integer; it is now limited to the
record's version. The roster and the held-out curve are read only in isolated tasks.

**Tests.** `tests/cli/test_server_addresses.py`, `tests/simulation/test_invalid_peer_values.py` and
`test_message_to_an_invalid_address_is_dropped_with_one_warning`.

**Cost.** None in a round.

**A model-labelled test of this fix** found that such a registration still made `/status` and `/metrics` answer 500, because `PeerClient` did not
validate the address, and that deeply nested JSON raised RecursionError. `tests/server/test_peers.py` and a further case cover both.
