# Low-rank adapters at the real size

**Problem.** At Pythia-1.4b, a round's exchange takes 13 of its 14.6 s, an ack takes a minute, and a server needs 40 GiB. All three follow from the
1.2 billion trained weights. Adapters would shrink those to the reference model's size. What would they cost in accuracy?

**Method.** `experiments/training_quality/adapter_quality.py`, in PyTorch, with a frozen front: adapters on every matrix of the back and on the head, and all its vectors. AdamW with
linear decay, batches of 1,024 tokens, one seed, and 100,000 tokens of MaintNorm. The rate was chosen on the held-out notes. The first two rows are from 0450.

| Pythia-1.4b | Trained weights | Accuracy (loss) |
|---|---|---|
| Full training, tuned | 1.4 billion | 52.5 (2.69) |
| The service | 1.2 billion | 51.6 (2.78) |
| Rank 16, rate 1e-3 | 13.0 million | 49.1 (2.93) |
| **Rank 16, rate 3e-3** | | **50.5 (2.84)** |
| Rank 16, rate 8e-3 | | Diverged at the end of the warm-up; stopped |
| Rank 64, rate 1.5e-3 | | Stopped after 16 of 97 batches, for lack of time |

With a similar script, rank 16 gave 53.0 against full training's 54.3 on SmolLM2-135M, and 40.6 against the service's 48.0 on the reference model.

**Wrong guess:** that adapters would be free at this size. Plain ones are 2 points behind, which the goal of "a few points" allows, but with little room. Published
results also say that they tolerate large batches less, and a pool's rounds are ten times these. They do not suit the reference model.

Untried: higher ranks, an orthogonalizing optimizer, starting from the activations' dominant directions, a larger share for the head, and merging the adapters at intervals.
