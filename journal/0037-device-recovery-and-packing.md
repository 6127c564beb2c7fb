# Device recovery and pass counts

**Problem.** A handheld's disk is the least reliable one in the system, and its front must still equal the replay of
the pool's list.

**The pool's list is the authority.** The ack log is truncated at its first bad checksum, even in the middle, and
the rest is downloaded again. A snapshot is used only if its chain hash matches a prefix of the log and its weights
match its digest. An exception during an update, Ctrl-C in a script for example, leaves some tensors updated and
others not, and a later snapshot would make that permanent. So the device discards the front and reloads it.

| On `diverged` | For | Against |
|---|---|---|
| Stop with an error (default) | A pool that lost acked steps has broken P1, and devices hold the only evidence. | After a deliberate restore, each device that stepped since the backup stops. |
| Archive the log and adopt the pool's list (`reset_on_divergence`) | Needs no visit to the devices. | Reduces a lost step to a warning. |

**Timeouts.** A round takes under a second for the reference model and an estimated 35 s or more at real size, so no
constant suits both. The timeout is three times the longest recent wait for that kind of request, and at least 5 s.
An expiry counts as a wait, so the timeout grows until it covers a round. The first version used only the last wait.
With 70 s rounds every step then timed out several times, because the retry of a committed step is answered at once.

**Pass counts** are in the ack log: each record lists hashes of its notes, so a pass is counted in the same write as
its ack. A cursor into the notes file would be smaller but breaks when the file is trimmed. Packing depends only on
the counts and the step's seed, so an ack that arrives after a restart is credited to the right notes. Acks that
are downloaded in bulk count no passes: a replacement device usually has other notes, and would use them all up.

**Step length.** Steps hold whole notes and should average 32 tokens.

| Rule | MaintNorm (notes of 11.7 tokens) | Banking77 (15.3) | Generated (19.6) |
|---|---|---|---|
| Stop at the note boundary nearest to a log-normal target | 31.7 | 33.8 | 35.6 |
| Subtract the expected excess, by formula | 31.6 | 28.3 | 22.4 |
| Scale the target by a simulation on the notes' lengths (chosen) | 31.6 | 31.3 | 31.7 |

**Wrong guesses.** The nearest boundary looked unbiased, but a step takes its first note even if the target is
shorter. The formula then assumed that every first note is length-biased, which overcorrects for heavy tails.
