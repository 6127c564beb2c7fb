# An isolated pass marker was ignored

**Found by.** An independent, model-labelled comparison of the manual with that of 0.3.0.

**Symptom.** In a long history, a replacement repeated the passes of a marker that matched only a part of its file, between two that did not match.
[0757](0757-pass-markers-repeated-or-skipped-notes.md) had added that exception to the promise.

**Cause.** With 38 bits of hash, such a match may be a coincidence, and a false one skips notes.

**Fix.** A marker has 11 bytes, with 62 bits of hash. By calculation, a million markers and a million notes then give a false match of all 62 with a
probability of 2e-7, so such a match always counts. The last 8 bytes are as before. A grant states the size that its pool accepts, so devices and
servers of 0.3.0 work with the new ones. The 44-bit markers of 0.2.0 and 0.3.0 now count up to 2^31 comparisons, instead of 2^25.

| Rejected | Reason |
|---|---|
| Trusting every 8-byte match | With 100,000 notes and markers, 4 in 100 replacements would skip notes. |
| Also checking that the threshold is the priority of a note | A file of n notes has about 2n^2 valid states. With a million notes and 100,000 markers, 1 in 100 still matches falsely. |

**Still open.** Steps that a device or a pool of 0.3.0 or earlier took have only 8 bytes. An isolated partial match of one is ignored above 2^31 pairs of
a marker and a note, or 2^25 if a newer device sent it to an older pool. Its bytes equal those of a false match, so any rule errs on one of the two. This
one repeats notes and skips none. Below those limits, 8 bytes match falsely with a probability of at most 1 in 8,000.

**Test.** `test_isolated_marker_counts_in_a_long_history` and the two after it, in `tests/device/notes/test_pass_markers.py`. The last is expected to fail.

**Cost.** The payload hash keeps 40 bits of the payload's SHA-256 instead of 64, which tell one step's attempts apart. A record of a device's ack log has 3 more
bytes. A replacement that runs 0.3.0 cannot read the markers of a newer device, as since 0757.
