# A removal hid an equal new note

**Symptom.** A model of the passes was run against random sequences of additions, removals, restarts and replacements, with only two texts, to check [1860](1860-added-notes-after-a-removal.md). At least 16 of 60 sequences skipped a note.
The shortest: a replacement adds two trained, equal notes and a third, and removes the first before its first step. The third got no pass.

**Cause.** A note's key has its occurrence among the equal notes. After the removal, the new note had the second occurrence, whose passes were done. A device with acks moves the counts with the notes. The deferred removals of 1860
only renewed the highest occurrence, which had no pass.

**Fix.** For each call and text, the device stores how many such notes it had and how many it removed. Once it has the history, it replays those calls on the pass counts. As elsewhere, the notes with the most passes count as the removed ones.

| Option | Verdict |
|---|---|
| Store the removed note's own occurrence | Not built. It is more exact, but a removal would then count differently before and after the first step. |
| Renew every occurrence of the text | Not built. It repeats the passes of all kept notes. |

**Left.** A power loss between the sync of the new counts and the deletion of the stored calls replays them. That can repeat the passes of an equal note, and skips none.

**Tests.** `test_removal_of_one_of_equal_notes_before_the_first_step_changes_no_other_count` and `test_note_sequences.py` failed before the fix. 50 random sequences now pass.
