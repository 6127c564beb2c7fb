# A copy of the job created a second pool

**Symptom.** After the loss of etcd, `create-pool` on a copy of the job without `pool.json` started a second pool. It accepted the first pool's
devices, and acked their step numbers again.

**Cause.** That command read the same bytes as the first creation, so no check could refuse it. But the copy had the signing key.

**Fix.** `prepare` no longer generates that key. The first `enroll`, `create-pool` or `up` does, and the pool's marker is a field of the key's file.
A copy with the key refuses the creation. A copy without it gets another key, and rejects every credential of the first pool. No key is generated
beside credentials or a list of enrolled devices, because a lost key must be an error.

| Other option | Why not |
|---|---|
| Only `create-pool` generates the key | The README enrols before `up`. |
| Tokens name the `pool_id` | Devices would enrol again after each restore and for each successor. |

**Still possible.** A copy from between the first `enroll` and `create-pool` has the key and no marker. So does a copy of a successor job from before
its `create-pool`, or of a job from before its first start on this release. They keep the markers in etcd and in `pool.json` only. A second pool of
such a copy is a rollback to version 0, and the first ticket of a later version stops it ([0370](../0370-the-window-after-a-rollback.md)).

**Cost.** `operator.json` exists only after one of those commands. A job must be copied to the servers after `create-pool`, as the manual already said.

**Test.** `test_no_copy_of_a_job_acks_a_step_number_again_for_the_devices_of_its_pool`, on real processes. It replaces a case in the simulation, which has
no credentials.
