# Newly enrolled devices

**Problem.** A new device has the base front, and must be within 2 points of full training. With 32 devices of
270 steps it lost 0.2 points against frozen fronts. With 1,100 steps it was 10.4 below full training.

**Cause.** Each front drifts in a random direction. The back learns to identify the device by that drift, and so
predicts its habits: random-sign scalars gain as much as true ones. After the first rounds the back never sees the
base front, so nothing constrains its predictions there.

Generated notes, 32 devices, 1.1M tokens, validation accuracy, one seed (`experiments/optimizer/service_variants.py`). Full
training reaches 80.4.

| Option | Own front | Base front | Mean of all fronts |
|---|---|---|---|
| *Back without matrix momentum* | | | |
| Frozen fronts | 78.5 | 78.5 | |
| Step ratio 0.1 | 84.5 | 69.9 | |
| Step ratio 0.05 | 84.1 | 72.4 | |
| Step ratio 0.2 | 84.3 | 67.3 | |
| Step ratio 0.1, random signs | 84.4 | 73.8 | |
| *Default back* | | | |
| Step ratio 0.1 | 84.6 | 77.8 | 77.6 |
| Step ratio 0.02 | 83.7 | 78.6 | 78.6 |
| 1 step in 16 on the base front | 84.7 | 78.9 | 78.9 |
| **1 in 8** | **84.7** | **79.3** | 79.3 |
| 1 in 8, its scalar discarded | 84.6 | 79.1 | 79.2 |
| 1 in 4 | 84.6 | 79.2 | 79.3 |
| 1 in 2 | 84.4 | 79.0 | 79.0 |

At 500,000 tokens, 1 in 8 raised the base front from 78.3 to 80.1, against 80.2 for frozen fronts. A front after
100 random steps scored within 0.3 of the base front in every run, so the gain is not confined to one point.

**Decision.** The seed selects one step in 8 to run on the base front. Its scalar is applied like any other, so the
protocol, the replay rule and P3 are unchanged. The rest of the gap at 1.1M tokens is overfitting (0027).

**Cost.** The device maps the base front's file during such a step. The pages are clean and evictable, and
emulated devices share them, but they count as resident memory: the peak at real size rose from 596 to 949 MB. The scalar of such a step
is a derivative at the base, not at the device's own weights. Against a fixed back, 8,000 steps gained 5.2 points
with these steps and 5.1 without.

**Wrong guesses.** The merged front was expected to close the gap. The drifts are independent, so their mean is
nearly the base front, and it gained nothing. A smaller step ratio was the second guess: the back identifies a
fifth of the drift almost as well.
