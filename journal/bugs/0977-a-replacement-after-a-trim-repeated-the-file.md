# A replacement soon after a trim repeated the whole file

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** One of 30 finished notes was trimmed and 10 were appended. Two steps later, a replacement gave the other 29 notes up to four more passes.

**Cause.** A marker has only the lowest priority of its notes, which is that of the new ones. The markers that covered the finished notes no longer
matched.

**Fix.** If the last marker matches no prefix of the file, the next step's marker describes the prefix that is furthest ahead, provided that this
covers more notes than the step has. Later markers describe the whole file again.

Still open, and no note loses a pass in any of these cases. A replacement right after that step repeats the step's own notes. If new notes were put
before or among the old ones, a replacement repeats the passes by which the old ones are still ahead. Which notes are old then takes up to a bit for
each, so no marker of a fixed size can say it.

**Test.** `test_replacement_continues_soon_after_a_change_of_the_file` in `tests/device/test_replacement.py`. Two of its cases are expected to fail.

**Cost.** The first step after a start or a rewrite computes every note's priority, and may hash every prefix.
