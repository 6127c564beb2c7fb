# Pass markers repeated or skipped notes

**Found by.** An independent, model-labelled reading of the journal and the code.

**Symptom.** A replacement gave some notes an extra pass, and the test had been loosened to allow that. With 100,000 notes and markers, a false match
skipped notes with a probability of 6 in 10,000.

**Cause.** A threshold cannot describe a step that takes a note whose turn comes after the next pass of an earlier one. It also had only 12 bits for
the position, so 30,000 notes shared each value among seven. Every marker was compared with every prefix.

**Fix.** A step now ends at the last note at which its marker is exact. The threshold has 26 bits, and the fingerprint 38. Above 2^25 comparisons, a
match counts only if it covers the whole file, if it is the first or the last fingerprint of the history, or if a neighbour matches too. By
calculation, a false match has a probability of about 1 in a million with 100,000 notes and markers, and at most about 1 in 10,000, just below that
limit. A first version had a limit of 2^18 and no rule for the whole file, and an independent test showed it discarding the true marker of a rolling
file. Markers of earlier releases are still read, as lower bounds.

**Test.** `tests/device/notes/test_pass_markers.py`. `test_replacement_continues_the_passes` requires exact counts again.

**Cost.** A step is shorter while a few appended notes catch up with notes that are two or more passes ahead.
