# Added notes vanished at a restart

**Symptom.** Notes from `Device.add_notes` were gone after a restart, trained or not.

**Cause.** They were kept in memory only.

**Fix.** They are rows of `notes.sqlite`, and `remove_notes` deletes them.

| Option | Outcome |
|---|---|
| A `FrameFile`, like the ack log | It drops all that follows a damaged frame, which suits only data that the pool has too, and removal needs compaction. Not built. |
| SQLite (chosen) | Atomic batches, and the file shrinks. Each call has its own connection, because devices fork. |
| A random id for each note | A program that adds the same notes at each start, as release 0.3.1 required, would repeat them all. |
| An id from the text and the number of its additions since the start (chosen) | Such a program adds nothing, and its notes keep the keys that 0.3.1 gave them. |

An added note ignores [removals](1346-a-recurring-text-was-skipped.md) that were inferred from the history, since a replacement may receive its notes late.
Only `remove_notes` starts a new generation of one.

**Cost.** Each `add_notes` waits for a synced transaction. `remove_notes` indexes all notes again. A program that adds each note once, without ids, cannot add a
text again after a restart while the first is stored.

**Tests.** `tests/device/test_note_store.py`.
