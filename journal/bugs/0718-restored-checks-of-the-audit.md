# Restored checks of the audit

**Found by.** A model-labelled review of the journal listed checks that had been loosened after failures.

**The time to a refusal.** The overload scenario's timeout is 5 s again, instead of 60 s. With that change alone, 900 requests timed out,
while the client opened 900 connections at once. It now opens them first. In two runs, the slowest refusal took 0.4 s and the slowest ack
3.6 s.

**Scalars.** The correlation of 0.98 is required of each worker's steps again, as well as of all. The system was wrong: with float32 forward
products, it is above 0.9999.

**Gradients.** Tiles with only queries or keys are checked again. With int8 forward products, one of two runs failed, at 0.52 against 0.5.
With the present default, the largest error of the reference model is 0.16. Every tile must have a nonzero gradient unless sampling is on,
so the 1e-12 hides nothing.

**Plain autograd.** Requiring it of every matrix failed 74 of 1,026 checks, since the pool clips the gradient of saturated attention by
design. It is now required of the head and of the three matrices after the last attention, where the largest error is 0.36 in `history` and
0.045 in the other suites.

**Kept.** The delays of commits and updates cause a state that a scenario requires, and weaken no check. The two scenarios of `large-rounds`
keep 240 s, which bounds CPU time and no promise; they took 74 and 100 s. That suite now turns sampling on, since it is no longer the
default.

**Runs.** Seed 51, two suites at a time, on a machine with a load average of 40 to 120. Besides the failures above, `operations` failed
once, which showed a [fault in a fix](0700-final-answers-from-an-outdated-ledger.md). Each of the 12 suites has since exited with 0, though
not all at one commit.
