# Telling an incomplete file from a trim

*Superseded by [1600](bugs/1600-a-recurring-checklist-was-skipped.md), which removed the detector.*

**Problem.** A note that was missing for 2 s [counted as removed](bugs/1346-a-recurring-text-was-skipped.md). So `export > notes.txt` with a slow exporter, or a
slow copy to a replacement, repeated all passes of the late notes.

**Decision.** The removal is still logged at once, and is cancelled if the next append continues the earlier file. `passes/rewrites.py` has the rule, and
`listed-segment-keys` the earlier order. A skipped note is worse than a repeated one, so doubtful cases count as new notes.

| Option | Outcome |
|---|---|
| A longer delay | Any delay is too short for some writer, and a text that recurs within it is skipped. Not built. |
| Wait until no process has the file open for writing | An appender that is rotated by truncation never closes it. Not built. |
| Log a removal only when the file is known to be complete | A crash before that skips a text that recurs. Not built. |
| Cancel when many notes return together | A batch of stock phrases after a rotation would be skipped. Used only if the order is unknown. |
| Cancel when they return together and in order (chosen) | See below. |

Four runs of 200 notes with one pass each, and five trims or rewrites a run. Notes came singly and in batches of 20, with equal results. No case skipped a note,
and trims by a rename or in place repeated none. The repeated passes of slow rewrites, two of which also trim:

| Texts | Before | After |
|---|---|---|
| 80% unique | 1,592 | 0 |
| Drawn from 100 | 1,594 | 404 |
| Drawn from 10 | 1,724 | 543 |
| Drawn from 2 | 1,948 | 674 |

A trim renumbers equal notes, so their keys lose their order. Comparing texts instead would find any short sequence of a few texts, and skip it.

On a real pool, a rewrite of 60 notes that stalled three times for 4 s repeated no pass, and neither did such a copy to a replacement. Each half line at a stall
was trained as a note, as the manual says.

**What failed.** Guessing from the keys whether the last line had been half a line; the note source now counts rewrites. Waiting for the file to settle without a
deadline, since an invalid file never settles. Counting the segments of one long note as different texts. Comparing whole arrays at each append took 200 MB.

**Cost.** 8 bytes a note on disk. `notes_cost.py --cases jsonl --acks 300000`, one run each: 176 MB instead of 171 MB, and with `--trimmed`, 200 MB instead of 175 MB.
The start took 14.0 and 16.6 s, against 16.8 and 14.9 s. Different texts that recur exactly as in a rewrite are skipped.

**Tests.** `tests/device/passes/test_removals.py`, from `test_slow_rewrite_in_place_repeats_no_pass` on.

**Follow-up.** An independent, model-labelled test broke the first rule. After a truncation, two stock phrases in their earlier order sufficed, and cancelled the removals of the
whole append: a daily rotation skipped 44 of 69 notes. Cancelling only the ordered part left 4, and requiring 8 texts, as for a copy, left none. Both now apply. A slow rewrite that
stalls within its first 8 notes repeats them, so that test's first part grew from 3 notes to 8, and 3 notes now count as new. The tables above were not repeated.
A checklist of 8 or more lines that recurs in a rotated file is still skipped unless it has ids. Whether this detector is worth that is open: without it, no such note is skipped.
