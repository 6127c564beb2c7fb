# A second independent check of the promises

**Problem.** The [first check](0090-independent-check.md) recomputed weights only in float32 with the linear schedule. The
defaults are now int8 products and uploads, int4 updates, clipping, averaged checkpoints, rehearsal and overlapping rounds.
Its script also exited with code 1. This check and its verdicts are model-labelled: they are by a language model that wrote
none of the package. No person has reviewed them.

**Method.** `tests/promise_audit/run.sh DIRECTORY 9 REFERENCE_JOB` runs eight pools with default settings, each on a 3-member
etcd: seven of 5 servers with the tiny model, of which one sets `pool.precision=float32`, and one of 3 servers with the reference
model. One site trains first and then leaves, so that rehearsal runs during the faults. A proxy delays etcd by 40 ms each way, so that
rounds overlap. A pool fails the check unless some recomputed rounds overlapped and some recomputed steps were generated.

Clients see only an average of int4 updates, from which one step cannot be recovered. So `observer.py` also saves the gradients,
states and updates of each round attempt. The checker recomputes them from the clients' uploads with its own transformer, clipping and
optimizer, and must reproduce from them every checkpoint and export. It takes tile coordinates and generated text from the
package, whose engine also scores each step again at its reported version. It recomputes every round of the tiny model and every 12th of the reference model.

**Result** on commit `239c778`, on 24 shared cores: 53,263 requests and 20,869 steps in 2,055 versions, no violation, exit code 0. It
took 4.5 minutes and wrote 9.5 GB. Of the recomputed rounds, 1,649 started before their parent had committed.

| Promise | Evidence |
|---|---|
| P1: acks are durable and unique | 30,014 acks equal the final history, which has no gap or repetition. Each device's step is one that it uploaded. |
| P1: each gradient is applied once | 18,905 steps' multiplicities are within 0.051 of 1. 18,880 tile updates are within 16% of their recomputation; int4 alone gives 11%. |
| P2 | 2,078 float32 scalars are within 3e-04 of their recomputation at the reported version. In int8, losses are within 0.009, and scalars correlate at least 0.995. |
| P3 | 253 digests of device processes and 2 exported fronts equal an independent replay; 11,805 chain hashes match the history. |
| P4, and `export` has every acked step | None of 10,858 reads is older than an earlier response. 1,623 checkpoints and 2 exports equal, bit for bit, the average over every round up to their version. |
| P5 | 22,687 acks are within the bound. 4,395 refusals have a retry-after, 79 of them for overload and 8 for staleness. |
| Rehearsal keeps P1 and the history | 1,729 generated steps have gapless sequences, no scalar and at most the allowed ratio. The 1,624 that were recomputed count once. |
| Optimizer state is reset only with a report | Every other state continues its predecessor within one int8 step. The 6 resets are in the pools in which every server was killed. |
| No text or activations on servers | 4,138 files of servers and etcd, including logs and deleted disks, contain no sample of any upload. 741 planted ones are found. |
| The pool survives failures, and operators' commands persist | The first check's scenarios, and killed and paused front ends. A restored pool serves no device before `confirm-access`. |

**Can it fail?** In one run, servers lost or doubled one step's gradient in one computation of 20, served an earlier version's weights
under the current number, and logged one step's labels. The checker reported each kind: 49 steps with a multiplicity of 0 or 2,
4 checkpoints and 2 logs. There were 58 faulty computations; a computation can be discarded, and the other 9 were not traced.

## Why the first script exited with code 1

It compared the norm of a weight error with 0.4% of the update. A short step in a full round, diluted by momentum, changes the update
by less than that, so no tolerance on that norm separates the cases. The checker now estimates each step's coefficient in the
gradient by least squares. It is 0 for a lost step and 2 for a doubled one, whatever the step's size, so the threshold is 0.5.

## Failed runs and wrong guesses

No tolerance changed after a failure.

- Regressing the sum of all members' gradients over all tiles gave errors of up to 0.58 in int8 (9.4 for one tile). Notes were
  almost collinear, and the lower layers' gradients were up to 32% from float32. Each member's gradient is now regressed alone, and
  in int8 the steps are separated on the head, whose error is 1%. That gave 0.024 on the same record. Every matrix is still checked for
  each member's sum, except tiles with only queries or keys. Notes now also have a random code.
- The reference model's updates were up to 57% from the checker's. It lacked int4's clipping, which changes a head tile's
  update by about 35% on such narrow text, and Muon's bfloat16 operands. With both, the largest error on the same record was 14%.
- The first full run, at a load average of 180, failed in three scenarios and no promise. The reference pool did not finish its
  setup within 120 s. One scenario deleted data directories before the servers had created them. The client process could not
  overload the tiny model, so the burst now uploads precomputed payloads to the reference pool.
- A second full run, with seed 10 on commit `ef86229`, exited with code 1. The reference pool's scalars correlated 0.975 in one of the checker's
  three worker processes, which had about 45 steps; the limit is 0.98. One step of 17 tokens had the scalar 21.9, against 11.8 in float32.
  The checker now correlates all of a pool's steps, as the first check did, which gives 0.988. To tell rounding from a wrong version, it
  also scores each step with the package's engine: all 18,809 steps of that run, including this one, have the acked bits. The record then
  passes. Int8's errors have heavy tails, so the correlation of 146 steps can still fall below the limit by chance.
- A run with seed 11 exited with code 1. In the reference pool, 4 of 864 matrices failed the check of each member's sum: block 2's
  attention input (multiplicity -0.04), MLP input (0.31) and attention output (0.43), and the vectors (0.33), for one member's 3 steps at
  version 191. No gradient was lost or stale: a serial int8 engine on the replayed weights reproduces all 57 tiles of both members bit
  for bit, and the float32 engine is within 1.2% of the checker. One step of 20 tokens is ill-conditioned. Its int8 gradient of block 2's
  MLP input has the multiplicity -0.19, against 1.00 for the other two steps, and its clipped norm is 26, against 23 in float32.
  Without int8, Gaussian noise of 0.2% of each weight matrix's standard deviation moves that matrix's multiplicity for the member to
  between -0.01 and 0.87 in 6 trials. The checker is unchanged, so this record still fails, and another such step can fail a later run.

## Changed fault tests

Every change since release 0.1.0 in `tests/faults`, `tests/simulation`, `tests/support/faults` and `tests/operations/recovery`, through
commit `239c778`:

| Change | Verdict |
|---|---|
| The simulation allows an optimizer reset unless a holder remains a member | Weaker than needed. Scenarios now require that every holder exited. Random schedules, which pause and isolate holders, keep the rule. |
| Deep verification accepts reported resets, and with it every test with real processes | Weaker. They now fail on a reset unless at least 2 server processes exited. |
| The majority test has 7 servers, not 5 | Its control needs 7, since 2 of 5 cannot form an epoch. The assertion for 5 is restored. |
| The minority test has 7 servers, and 3 servers replace the original ones, not 2 | As strict: a pool that had 5 members no longer continues with 2. |
| The test of unreachable data cuts the power just after a commit | Weaker. The case of a logged, uncommitted round is added, with the documented wait of 20 s. |
| Loss of a tile's disks, with real processes | Weaker: it accepted any superset of the lost tiles. It now expects exactly all tiles. |
| Loss of a tile's disks, simulated | Stricter: it derives the lost tiles from the placement, and allows 5 s, not 20. |
| A holder that restarts in time became one that is live but silent | As strict: the state no longer survives a crash. Planned stops have their own tests. |
| One commit back with an absent member expects a commit | Stricter: it checks every promise. The exit is still tested where all holders of a tile are absent. |
| Flipped bits skip the optimizer's log entry | As strict: a kill writes none, and a simulation damages one. |
| `tear_pair`, `lose_gradient`, `serve_old_weights` | The same bugs, in the int8 encodings and the new interface. |
| `next_grant` is stripped from duplicate acks | As strict: every field of the history is still compared. This check verifies the grant's seed. |
| Restore tests confirm access | As strict: they confirm only after comparing the restored state. |
| Killed processes refuse connections in schedules | As strict: power losses are still silent. Two faults, three crash points and checks of commit order are new. |

**Not covered.** Loss of unsynced writes, packet loss, more than 5 servers, load balancers, proxies and upgrades. In int8, only the
package's own engine identifies which of two adjacent versions scored a step. Files that were created and deleted within one
scenario are not searched for text.
