# A damaged base file entered the model

**Found by** an independent, model-labelled test of the servers' contracts. A bit that flipped in a running server's `back.safetensors` entered its checkpoints, and
with two members the pool's weights. A truncated file ended the server with SIGBUS.

**Cause.** The file was checked at the start and stayed mapped, and each weight decay read it again. Rehearsal, the held-out evaluation and `export` also read the base front
without a check.

**Fix.** The engine reads each tensor once, without a mapping, and copies the base from the weights whose digest the pool checks. Each tile has the smallest type that holds its
bits. `FrontLoader` compares the front's bytes with `base_digest` at each read. Only a teacher's own process still maps files; it verifies them after each batch.

Reading and verifying a tile inside the decay's kernel would need no memory, but a copy over a shared job directory would then end every server. It was not built.

**Tests.** `tests/engine/test_base_weights.py`, `tests/engine/rehearsal/test_teacher.py`.

**Cost.** 2 bytes of memory a weight, or 4 for the head and for a float32 model: by calculation 2.5 or 4.5 GiB with Pythia-1.4b. Replay gives the same bits.
