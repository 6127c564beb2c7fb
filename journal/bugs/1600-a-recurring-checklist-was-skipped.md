# A checklist that recurred in a rotated file was skipped

**Symptom.** A device trained on 12 notes without ids. The file was rotated, the device recorded the removals, and the same 12 texts were appended in their earlier order.
They got no pass.

**Cause.** The [rewrite detector](../1442-telling-an-incomplete-file-from-a-trim.md) cancelled the removals of 8 or more texts that returned together and in order.

**Fix.** The detector is deleted, with `listed-segment-keys` and the removal log's fifth array, which no release had. A removal is final.

| Option | Outcome |
|---|---|
| A higher threshold than 8 | A longer checklist is skipped. |
| Restore only after a truncation in place | `copytruncate` rotates that way, and the test's `truncation` case is skipped. |
| Any other rule | None exists. A rotation followed by a checklist, and a slow rewrite of that checklist, are the same sequence of system calls. |
| Treat both as new notes (chosen) | A repeated note costs time. A skipped one is lost. |

**Cost.** A rewrite in place or a copy that leaves notes without ids missing for 2 s repeats their passes: 1,592 to 1,948 passes in the runs of 1442, against 0 to 674 with the
detector. A rename or ids avoid that. The device no longer waits up to 4 s after an append, and the source has 200 lines less.

**Tests.** `test_checklist_that_recurs_in_its_order_gets_its_passes` and `test_incomplete_file_with_ids_repeats_no_pass` in `tests/device/passes/test_removals.py`. They replace the
four tests of the detector.
