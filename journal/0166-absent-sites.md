# Sites that stop training

**Problem.** When one site trains after another, the first is forgotten (0101). Uploads may not be kept or applied
twice, no note may reach a disk, and the peak rate must hold.

**Method.** MaintNorm and Banking77 as two sites, 200,000 tokens each, 1,024 a round. A prototype drove the production
engine in bfloat16 with frozen fronts and the rate of 0165, with one seed. Cells are the first site's accuracy (loss); the
second's. Full training on the mixed notes gives 48.2 (2.98); 48.3 (2.36).

| Remedy | `average_power` | One turn each | Four turns each |
|---|---|---|---|
| None | 4 (four turns: 3) | 32.6 (4.67); 47.6 (2.30) | 47.3 (3.05); 45.7 (2.46) |
| A longer average | 1 | 39.7 (3.80); 44.7 (2.48) | 47.7 (2.99); 44.5 (2.51) |
| A uniform average | 0 | 44.4 (3.19); 36.1 (3.01) | 47.2 (3.00); 42.6 (2.63) |
| **Rehearsal, one generated token in four** | 4 (four turns: 3) | 46.6 (3.49); 47.3 (2.35) | 48.2 (2.90); 46.7 (2.39) |
| Rehearsal and a longer average | 2 (four turns: 1) | 47.5 (3.24); 46.8 (2.39) | 47.9 (2.89); 46.2 (2.43) |

A longer average only moves accuracy from one site to the other. It remains a setting. Rehearsal on generated notes is
as good as repeating real ones was in 0101, and is the default. Spaced passes and pacing were not built: both need the
absent site's devices to be online.

## Design

| Question | Choice | Rejected |
|---|---|---|
| What generates? | A copy of the average, frozen when the site becomes absent. | The current average: it holds the site at the share of its rehearsal, so that share would shrink with each generation. |
| When? | While a site's recent share is under a quarter of its lifetime share. A steady mix costs nothing. | Always: it would take a quarter of the capacity. |
| How do steps enter a round? | As steps of reserved devices, through the ordinary queue. The round protocol is unchanged. | Extra payloads inside the engine: they would have no record, so deep verification would report a false violation. |
| How are they verified? | The record's hash field names the teacher's version, the seed and the index. The verifier generates the payload again. | Storing generated notes: the model can reproduce real ones. |
| Where? | A process at the lowest priority, in NumPy. | A thread: it would hold the GIL against the event loop. |

**Costs and limits.** A teacher holds one more copy of the model, and a server keeps at most two. It is not durable. After
a restart the current average replaces it, which knows the site less well. A saturated pool does not rehearse. Absent
sites with under 2% of all tokens together get no teacher. The pool cannot ask a teacher for one site's text, so a small
site gets only its share of what the teacher generates. Only two sites were measured.
