# Rounds that a coordinator plans

**Problem.** A round of 0.2.0 waited seven times for every member. Its gradients were held until the parent had committed, and a tile could be
reduced only by one of its three holders. So one slow disk or host set the pace, and the median ack took 1.1 s at a quarter of capacity.

## Options

| Option | Verdict |
|---|---|
| Keep the all-to-all plan, and overlay the ledger with the open round (0145) | Not built. Members that have and have not applied the parent must reach the same verdict, and none of them can decide alone to leave a member out. |
| Announce steps only with their gradients | Not built. One duplicate upload on two members would void a member's whole gradient. |
| One coordinator admits and plans (chosen) | It knows the open rounds' steps, so it needs no overlay. It already commits. Every member still checks, before it logs a round, that no step is repeated or skipped. |
| Let a late member's gradient join the next round as a stale share | Not built. Its steps would have to stay claimed across two rounds. They are computed again instead. |

Two other changes made this possible. The optimizer state travels in the update (0250), so any member can own any tile, and a round commits on three
of four disks (0251).

**No prediction.** A member waits for its verdicts before it computes, which takes 20 to 45 ms under load. Under a backlog it proposes while about 40
of its 57 gradients are unfinished, which hides that. The prediction, the restarts and their tests are gone.

**A common deadline.** A member takes 1.2 times its budget, and the coordinator ends the computation 0.6 of the target after most members have proposed. A
truncation now finishes the microbatches that are under way. By count, the old rule would have wasted about 5% of every round.

**Leaving a member out.** The coordinator waits a fifth of the round for a minority, provided that the others have half of the tokens and every
arithmetic. The first version used a fixed grace period, and demoted two of eight members when all were equally slow; it now grows with the round.
A member that is left out twice in a row refuses its steps, so that they cannot starve. The review (0330) found that one very long step
could still be left out for ever.

**Demotion** has two levels instead of three, since a member without duties delays nothing. Arrival times are stamped when a message arrives, so a
slow computation is seen. The coordinator's role moves with a demotion; the new coordinator waits for one commit.

## Measurements

8 servers of 8 cores, saturated, precomputed activations, one run each. Runs on the same machines differ by about 4%. Only rows of one group share machines.

| Group | Code | Steps/s | Cores computing | Idle cores |
|---|---|---|---|---|
| A | 0.2.0 | 3,980 | 4.7 | 1.3 |
| A | These rounds, with the whole int8 state in each update (34 MB a round), and kernels 12% faster | 4,110; 4,510 | 4.5 | 1.3 |
| A | The same without a state (22 MB, as in 0.2.0) | 4,790 | 4.9 | 1.1 |
| A | That, with CUBIC instead of BBR | 5,000 | 5.0 | 1.0 |
| A | With a window of 16 MiB instead of 3; with malloc's thresholds raised | 4,670; 4,770 | 4.9; 5.1 | 1.1; 0.9 |

**Wrong guess.** We expected the new round to remove most idle time by itself. It gained about 0.2 cores. The commit had left the critical path,
but the first block's updates still arrived about 100 ms after a member's last gradient, on links that carry about 100 MB/s. Stale steps (0243) fill that.
What the round gained is latency and isolation; 0244 has those runs.

## Not removed

- **Short rounds after an abort, and postponing late steps.** We deleted both, and three tests of the scheduling model failed, with 96 to 97% on time after a
  failure instead of 99%. Both are back. Their gain on real servers is still not isolated.
- **The round logic did not shrink.** `rounds/` has about 1,500 lines, against 1,296 for the same jobs in 0.2.0. The quorum commit, the
  third open round and reusing a computation added more than prediction and eviction removed.
- `experiments/slow_members.py` modelled the old protocol, and was deleted. Commit d1fa1db has it.
