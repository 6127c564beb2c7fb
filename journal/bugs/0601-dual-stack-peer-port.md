# `--peer-listen [::]` refused IPv4

**Found by** an independent, model-labelled test of the contracts with outside parts.

**Symptom.** With `[::]` and names that resolve only to IPv4, the device ports answered, and no pool formed.

**Cause.** `socket.create_server` sets `IPV6_V6ONLY` unless it gets `dualstack_ipv6`. The device port binds a plain socket.

**Fix.** The peer port is dual-stack too.

**Test.** `test_ipv6_wildcard_address_accepts_ipv4`. **Cost.** None.
