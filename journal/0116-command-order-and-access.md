# The order of operator commands, and access after a restore

Model-written reviews of c286bea found three ways for a revoked device to get back in. The rejected options below
were reasoned about, not built.

## A delayed duplicate undid a later command

Commands were called idempotent, but that holds only while no other command intervenes. A client that times out on
one server retries on another, and the first attempt can commit at any later time.

| Option | Assessment |
|---|---|
| A random id for each command, and a table of applied ids | It misses an attempt that never committed before its client gave up, and the table grows with every command. |
| Client timestamps or an expiry | Safety would depend on clocks. |
| One revision for all job control | Unrelated commands would conflict. An automatic retry with a new revision would apply a command twice. |
| The version of the last command for each value | Chosen. It costs one read for each command, and one entry for each device or site ever named. |

A command that changes nothing still records its version: a second `revoke` must fence a `revoke --restore` in flight.
The operator API requires `after_version`, because the time of arrival cannot identify a delayed request.

After an upgrade, one member may replay the log of release 0.1.0 while another loads its snapshot, and their digests
must agree. Old commands therefore apply as they did, and the first new command normalizes the stored names. The
ledger exposes a normalized view meanwhile.

## An upload committed after its device's revocation

The check ran before the body was read, and a step can wait in a queue for several rounds. `plan_round` now decides
from the replicated state, which adds an 8-byte site key to each proposed step. A step in the command's own round
commits with it, before the command returns.

## A restore or a successor job forgot later revocations

Both start from a copy of the revocations, and the old pool can revoke more after the copy.

| Option | Assessment |
|---|---|
| Print a reminder | The previous behaviour. A script never reads it. |
| Keep revocations in etcd, outside the pool | A restore is for the case in which etcd is lost too. |
| Start paused | A paused pool still serves the bundle, histories and predictions, and the backup's own pause would be lost. |
| Serve no device until `confirm-access` | Chosen. It adds one command to both procedures. Devices see `paused`, which they already handle. |

`export` saved the revoked ids with the model, which is the directory that gets published. They now go to the job's
secrets directory, so `export` followed by `prepare` still works without a running pool.

## Site names

Tokens are stateless, so the pool has no list of sites. `limit-site` accepts a site that has contacted a running
server or that `enroll` recorded beside the operator's credential. Applying the limit with a warning was rejected:
exit code 0 would tell a script that a misspelled site is paused.
