# A kill at the end of an outage of etcd lost the outage's refusals

**Symptom.** A server with 10 unstored refusals was killed after its peers' last poll of an outage. It restarted with 0.

**Cause.** A peer passed a server's counts on only after it had polled that server in vain, and peers stop polling once they serve again.

**Fix.** During an outage, a server passes on every reported count that etcd lacks, whether or not its source still answers, and stores it when etcd returns.
One more poll after the outage would miss a server that has already restarted.

**Test.** `test_refusals_survive_a_kill_after_the_last_poll_of_an_outage`.

**Cost.** During an outage a report also holds the other servers' counts, and afterwards each server reads each peer's record once.
