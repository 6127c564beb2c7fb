# Memory, restarts and accuracy with Pythia-1.4b

**Problem.** One server grew past 47 GiB, stalled its event loop for up to 9 s, and took 214 s from `kill -9` to its first ack. The targets were 24 GiB,
0.2 s and 60 s. All runs below shared their machine, at load averages of 20 to 90 on 32 cores, so the times are pessimistic. Each is a single run.

## Memory

| Change | Effect |
|---|---|
| Map the base weights, and drop their pages after each use | 9.3 GiB after loading; 18.5 GiB was the idle size before |
| Read a held version instead of a copy (0290) | No copy of 4.5 to 10 GiB |
| With those, streamed snapshots, and 6 GiB of activations | A peak of 25.6 GiB. The allocator's arenas held 5.1 GiB, and the activations 6.7 GiB with padding. |
| One reused allocation for a round's gradients, and 5 GiB of activations; measured together | 22.4 GiB while training and exporting |

The peak is still 25.3 GiB, during a backup and a snapshot. Writing 10 GB took about three rounds, and each deferred round keeps 1.0 GiB of updates, because
one server's rounds stay below 4,096 tokens and so have the wider momentum. A limit of one deferred version would save about 2 GiB, and stall the
pool for the rest of the write.

Two ways to shrink the average were rejected without a trial. Keeping it only on a tile's holders saves 3.8 GiB on 24 servers and nothing on one, and turns every checkpoint
and prediction into a distributed read of one version. A 16-bit difference from the weights would be rounded in every round, and a light load has
over 100,000 rounds in the average's window.

## Stalls

The trainer rescanned all pending calls for each new one, and a replica built a set of all parts' versions for each look-up. Both are now constant in time. The
longest stall was 0.18 s while training, and 0.29 s during the backup; its cause was not found.

## Restart

The first ack came after 105 s, with 14 rounds to replay: 20 s to load, 46 s to replay, and 39 s until the next round with steps had committed. The replay
applies tiles on all threads, but a profile at a third of the size showed the event loop busy with one read and one checksum for each tile and round. Reading
many adjacent tiles at once was not tried. The optimizer took about 18 s a round on the loaded machine; one server runs it for every tile.

## Accuracy

The service ran in one process through `ServiceTraining`, with about 32 devices that had their own fronts, rounds of 32 steps and seed 0. Its rates were
6e-4, 3e-4 and 2e-3 with `reference_round_tokens = 36000`, which equal the current defaults in rounds of this size. Full training followed `FullTraining`
with AdamW, bfloat16 products and batches of 512 tokens, with a fused optimizer step to save memory.

| 100,000 tokens of MaintNorm | Accuracy | Loss |
|---|---|---|
| Full training at 6e-5 | 52.12% | 2.708 |
| The service's average | 51.54% | 2.823 |
| The service's live weights | 49.84% | 2.996 |

The rate is the reference model's AdamW grid, 1.5e-4 to 3e-4, divided by the ratio of the widths. That run took 47 minutes. A second one at 2.5e-5 was stopped
after a few steps for lack of cores, and Muon would need ten times the operations. So the baseline is not tuned, and the gap of 0.6 points is a lower bound.
