# Contradictions of the manual

**Found by.** A model-labelled list of the promises of 0.3.0, with 22 cases in which two documents disagreed.

**Fix.** The code keeps the stronger statement where it can hold. A sentence changed only where it was a mistake or cannot hold.

| | Statement | Changed | Reason, and what holds now |
|---|---|---|---|
| K1 | The pool keeps at least three copies. | Sentence | Cannot hold: a pool of 3 cannot both survive a failure and ack with 3 copies, nor a pool of 4 survive two. From 5 servers on, it always acks with 3. |
| K2 | Any two disks may be lost. | Sentence | Cannot hold with two members, which have only two disks. With three it loses nothing, but one server alone does not ack. |
| K3 | The history has three copies, and stopped servers may be erased. | Code and sentence | A server no longer exits with the last copy ([0565](0565-handover-gave-up-while-copying.md)). Three copies cannot hold in a smaller pool, or right after a failure. `check-removal` says when they are back. |
| K4 | The pool holds no copy of the notes. | Sentence | Cannot hold for memory, since the loss needs the labels. It stores none. |
| K5 | A step record has 72 or 64 bytes. | Sentence | Mistake: it omitted the 8-byte checksum on disk. |
| K6 | `verify` exits with 1 on a violation. | Sentence | Mistake: it omitted errors, for which `--help` already gave 1. |
| K7 | Completions use the pinned checkpoint. | Sentence | Mistake: only an operator's pin. With the automatic one, they would be a day old by default. |
| K8 | A slow command takes `--timeout-seconds`. | Code | `backup`, `export` and `verify` have the option. |
| K9 | Devices of any release retry through an upgrade. | Sentence | Mistake: it holds for devices that are no newer than the servers. The changelog of 0.3.0 already excluded its devices from servers of 0.1.0. |
| K10 | A successor keeps the linear schedule. | Sentence | Mistake: that described 0.2.0. Since 0.3.0 a successor gets the defaults. |
| K11 | Any finite upload within the limit is acked. | Sentence | Mistake: it omitted malformed uploads. The specified encoding never gives a scale below 2^-40. |
| K12 | The scalar is a loss difference. | Sentence | It is by default. Cannot hold with `uses_midpoint_gradient`, whose only purpose is to skip the second loss, and which stored jobs cannot change. |
| K13 | Staleness counts up to the step's round. | Sentence | Mistake: it counts up to the version that scores the step. Admission checks the round's parent, which is the stricter one. |
| K14 | Nobody waits for a disk or a snapshot. | Sentence | Cannot hold with a bounded log once all holders write more slowly than the rounds. See [0563](0563-snapshot-stalls-of-a-large-model.md). |
| K15 | `/readyz` fails while a server refuses steps. | Sentence | Mistake: a balancer would then remove every server of a paused, finished or overloaded pool. |
| K16 | A client can restore its log at any time. | Sentence | Cannot hold together with the stronger promise, which the code keeps: before `confirm-access`, the pool does not know who is revoked, and serves no device. |
| K17 | `export` uses the average by default. | Sentence | Mistake: with `--pinned` it uses the kind that the operator pinned. |
| K18 | Models has the time of `export`. | Sentence | Mistake: Sizing has it. |
| K19 | `max_activation` may be edited. | Sentence | Mistake: the row was missing. It may be at any time. |
| K20 | Rehearsal needs memory for three backs, or for one. | Code and sentence | The frozen copies are files ([0650](0650-absent-site-forgotten.md)), and Sizing gives their memory and disk space. |
| K21 | A small pool with a copy on each server is healthy. | Code | The alert follows the warning ([0623](0623-alert-rules.md)). |
| K22 | A balancer sets `X-Forwarded-For`, checks `/readyz` and keeps idle connections. | Code and sentence | The nginx example has the timeout. The check cannot hold there, since nginx has no active checks. The header was a mistake for HAProxy, which forwards `102`. |

**Test.** `tests/operations/recovery/test_documented_procedures.py` for K8, `tests/server/test_reverse_proxies.py` for K22, and those of the linked entries.

**Cost.** None beyond theirs.
