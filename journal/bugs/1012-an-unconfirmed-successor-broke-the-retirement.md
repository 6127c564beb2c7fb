# An unconfirmed successor kept the first job from being retired

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** A third job replaced the second before that was confirmed. Two servers returned with the first job, served the old model, and acked steps
of a device that the third had revoked.

**Cause.** A confirmation retired only the direct predecessor ([0517](0517-retiring-the-predecessor.md)), which had retired nothing.

**Fix.** A successor's servers name its predecessor in etcd. A confirmation follows those names through every job that was never confirmed.

A further such test showed the same effect for two successors of one job. The second now retires the first too, unless that is running: 0.3.0 allowed
two of them side by side. That applies to the successors of every job in the chain.

An unconfirmed successor outside that chain was still missed, because only a confirmation linked a job to its successor. A confirmation and a
restore now also follow the predecessor's name under every prefix. `recover-metadata` follows it only to confirmed successors: it would need
`--allow-possible-loss` to give up a pool that has acked nothing. At first it followed none, and so missed a second confirmed successor, and one that
was recovered after a loss of etcd's data.

A test of that change found a regression. After such a loss, a recovered pool repeated its old confirmation, and retired a stopped sibling that had
been running then. A recovery now stores its version, and only a later confirmation retires other successors.

A successor that has never served stays valid, since it may be the next one to start. So does one after a return to the old job, which takes no
command: etcd then holds the same keys as after a trial of a successor that will be started again.

**Test.** `test_confirmation_also_retires_the_predecessor_of_an_unconfirmed_predecessor` and the three tests after it, in
`tests/operations/recovery/test_documented_procedures.py`.

**Cost.** One etcd key. A pool that an earlier release ran does not write it. `restore` refuses while an unconfirmed successor runs.
