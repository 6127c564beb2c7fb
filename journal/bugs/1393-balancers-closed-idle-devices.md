# The balancer examples could not hold the fleet's connections

**Symptom.** With Debian's defaults and 4 workers, nginx closed 5,184 of 8,000 idle connections. HAProxy's example accepted 32,768, fewer than the fleet's 60,000 devices.

**Cause.** Each device keeps a connection. nginx closes idle ones at `worker_connections`, which a site's file cannot set.

**Fix.** The nginx example states the two settings of the main file, and HAProxy's `maxconn` is 131,072.

**Rejected.** Shipping a whole `nginx.conf`: it would replace the machine's other sites.

**Test.** `tests/server/test_balancer_failover.py` holds 850 connections with the stated `worker_connections`. Neither balancer was run with 100,000.

**Cost.** Both need a limit of about 262,144 open files, and nginx allocates its connection table in each worker.
