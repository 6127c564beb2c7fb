# A text that recurred after a trim was skipped

**Symptom.** A device trained on `A, B`. The file was trimmed to `B`, `A` was appended, and the device stayed idle
([0971](0971-a-new-note-that-equals-a-trimmed-one.md)). Likewise, trimming a finished `A` from `A, A` gave the remaining, new one the finished one's count.

**Cause.** A note's identity was its text and the number of equal notes before it.

**Fix.** A [note key](../1345-note-keys-replace-pass-markers.md) has a generation. `removals.log` records the highest key of each trained note that the file lacks, and an equal
text then starts the next generation. When equal notes become fewer, the remaining ones take the lowest counts. A note with an id needs neither.

| Option | Outcome |
|---|---|
| Compare each read with a stored list of the notes | 8 bytes a note, rewritten with the file, and blind to what a lost device or an earlier release had trimmed. Not built. |
| Compare the read with the trained keys (chosen) | Works for those too. Only duplicates need a list, since a removed one may have had no pass. |
| Number equal notes on from the removed ones | A replacement cannot tell the first number from the history. Not built. |
| Remove a note at the first read that lacks it | A rewrite in place would repeat the whole file. A note must be missing for 2 s, or from a file that old. |
| Use a column named `id` without being asked | Every upgraded device with such a column would repeat its passes. |

**Limits.** A trim and an append between two reads equal a reordering. A replacement cannot know of a generation that had no step.

**Cost.** A note that is removed for more than 2 s and restored repeats its passes. A device waits up to 2 s after a trim before it reports that it is idle. It keeps 8 bytes
for each removed, trained note and for each duplicate.

**Tests.** `test_new_note_that_equals_a_trimmed_one_gets_its_passes` in `tests/device/test_replacement.py`, and `tests/device/passes/test_removals.py`.
