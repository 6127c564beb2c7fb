# A replacement repeated passes that had no keys in the pool

**Symptom.** A device of 0.3.1 was upgraded, its file was trimmed, and it was replaced after one more step. The replacement took 11 steps instead of 3; release 0.3.1 handled
that. Steps of a 0.4.0 device on a pool of 0.3.1 were repeated too, and a returned text that had had no pass was skipped.

**Cause.** A step uploaded only the keys of its own notes, so all other progress stayed on the device.

**Fix.** A step also uploads up to 128 keys that state such progress. The highest key states a note's whole progress, so readers need no change. The ack log flags the records whose keys the pool lacks.

| Option | Outcome |
|---|---|
| Keep writing markers | One step covers any number of notes, but it needs the deleted writer, the same credential and the same order, after every later trim too. Not built. |
| Further keys in later steps (chosen) | Each is uploaded once, and holds for any order. |

**Cost.** 8 bytes in the pool for each such note that is still in the file, and up to 1 kB a step while they last. 10,000 notes take 79 steps, and a device that is lost before then loses the rest. An idle device uploads nothing.

**Tests.** `tests/upgrade/test_pass_counts.py`, `test_replacement_counts_released_steps_after_a_trim`,
`test_passes_on_a_pool_without_note_keys_are_uploaded_once_after_its_upgrade` and `test_replacement_knows_of_returned_notes_that_had_no_pass`.
