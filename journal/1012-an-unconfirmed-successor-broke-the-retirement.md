# An unconfirmed successor kept the first job from being retired

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** A third job replaced the second before that was confirmed. Two servers returned with the first job, served the old model, and acked steps
of a device that the third had revoked.

**Cause.** A confirmation retired only the direct predecessor ([0517](0517-retiring-the-predecessor.md)), which had retired nothing.

**Fix.** A successor's servers name its predecessor in etcd. A confirmation follows those names through every job that was never confirmed.

A further such test showed the same effect for two successors of one job. The second now retires the first too, unless that is running: 0.3.0 allowed
two of them side by side. That applies to the successors of every job in the chain.

**Still open.** An earlier successor that was never confirmed and is not in that chain is not retired, because only a confirmation links a job to its
successor. Its returning servers answer reads and ack nothing. A search of all prefixes for the predecessor's name has not been tried.

**Test.** `test_confirmation_also_retires_the_predecessor_of_an_unconfirmed_predecessor` and the test after it, in
`tests/operations/recovery/test_documented_procedures.py`.

**Cost.** One etcd key. A pool that an earlier release ran does not write it.
