# An independent check of pass counts, added notes and the removal of int8 uploads

A model-labelled test of [1345](1345-note-keys-replace-pass-markers.md) and [1420](1420-deleting-int8-uploads.md) by a model that wrote neither.

**What held.** On a pool of three servers, a device was killed 8 times at random moments and lost its directory twice; 60 notes got exactly 240 passes.
Directories of all four releases keep their counts, and in-flight int8 uploads lose no note.

**What broke.**

| Finding | Outcome |
|---|---|
| A replacement repeated passes that had no keys in the pool, after an upgrade and a trim, or on a pool of 0.3.1 | [1441](bugs/1441-a-replacement-repeated-passes-without-keys.md) |
| A slow rewrite or a late copy repeated every missing note | [1442](1442-telling-an-incomplete-file-from-a-trim.md) |
| A damaged `removals.log` skipped a note | [1443](bugs/1443-a-damaged-removal-log-skipped-a-note.md) |
| Devices of 0.3.1 considered their bundle outdated | [1444](bugs/1444-released-devices-considered-their-bundle-outdated.md) |
| The manual said that a backup confirms no guess of a note | [1445](bugs/1445-note-keys-confirm-guesses.md) |
| Each forked device imported `numpy.ma` | [1446](bugs/1446-each-forked-device-imported-numpy-ma.md) |

A device of 0.4.0 on a pool of 0.3.1 sends no keys, so the payload hashes agree; that held on a real pool.

**Replaced tests.** The replacements were as strict, with one exception: no test damaged `recovered-passes.log` any more.
`test_unreadable_recovered_passes_are_recovered_again` does, and passed at once. `test_device_shows_its_ticket_before_it_adopts_a_shorter_list` failed,
because it expected the ticket in a `begin`; it now requires it in the `history` request.

**Not fixed.** Without ids, `add_notes` after a restart takes a text that is already stored for the same note, since programs for 0.3.1 add all notes at each
start. If the file and `add_notes` share a text, a removal of the file's copy can be overlooked. `passes/` did not shrink: the marker reader, a fifth of it, is needed
for as long as histories of earlier releases are.
