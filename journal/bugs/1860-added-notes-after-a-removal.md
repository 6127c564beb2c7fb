# Added notes were skipped or repeated after a removal

**Symptom.** A random sequence of `add_notes` without ids, `remove_notes`, restarts and replacements, by a program that adds all its current notes at each start, gave a wrong pass count for 8 of 40 seeds.
It was written to check [1751](1751-a-replacement-skipped-removed-texts.md), and found two causes.

| Sequence | Effect | Cause |
|---|---|---|
| A replacement adds a trained note, and removes it before its first step. The text is added again later. | The new note got no pass. | Without the bundle or the pool's history, the device did not know the note's generation, and recorded nothing. |
| Of two equal notes, the first is removed. After a restart, the program adds the remaining one. | A second copy was stored, and trained. | The first addition took the id that ends in 1, which was free. |

**Fix.** A device without acks stores a removed text's hash and occurrence in `notes.sqlite`, in the removal's transaction. It starts the next generation once it has the history: when it has acks, or a grant.
An addition takes the id of the next stored note with its text, whatever that id's number.

| Option | Outcome |
|---|---|
| `remove_notes` downloads the history first | Not built: it must work offline. |
| Keep the row until the history has arrived | Not built: the text would stay on the device after its removal. |
| Start generation 1 without the history | Not built: it is wrong for a text that has returned before. |

**Cost.** One indexed query for each added text. 100,000 additions took 0.9 s of CPU time, against 1.0 s before, in one run each. Removing them before the first ack took 3.1 s.

**Tests.** Five new cases in `tests/device/test_note_store.py` failed before the fix. The 40 random sequences now pass.
