# Deep mode passed checkpoints that it had not recomputed

**Symptom.** `verify --deep` reported P4 as passed without payloads, on a CPU that could not repeat a server's arithmetic, and after the weights had
diverged. It never compared a checkpoint of version 0.

**Cause.** Each early end of the recomputation marked only P1 and P2 as incomplete, and checkpoints were compared only after a round.

**Fix.** Those ends leave P4 `unverified`; a divergence does so if a checkpoint of that version or a later one was read. The base weights are compared too.

**Rejected.** Reporting P4 as violated after a divergence: the checkpoint may hold exactly the pool's wrong weights, which is a fault of P1.

**Test.** `test_deep_mode_without_payloads_leaves_checkpoints_unverified` and `test_deep_mode_passes_no_checkpoint_that_it_has_not_reproduced`.

**Cost.** Two more digests if a checkpoint of version 0 was read.
