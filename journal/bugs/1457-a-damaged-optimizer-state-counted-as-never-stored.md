# A damaged optimizer state of 0.2.0 counted as never stored

**Symptom.** With one flipped bit in the only `optimizer-*` file, the upgraded pool continued with an empty state, and logged that none was stored.

**Cause.** [1407](1407-a-finished-demo-of-0-2-0-did-not-resume.md) continues once every holder has answered, and a damaged blob reads as a missing one.

**Fix.** A blob that is in its file's index and does not read is damaged, and so is every blob of a file without a readable index. The answer to
`FetchOptimizerState` lists those tiles with empty states. If such a tile has no intact copy, the pool stops for the operator, as in 0.3.1.
Treating the holder as absent needs no such answer, but waits 2 minutes first.

**Test.** `test_upgrade_stops_if_every_copy_of_an_optimizer_state_is_damaged`.

**Cost.** A write that the exit of 0.2.0 interrupted also counts as damage. A demo confirms that stop itself.
