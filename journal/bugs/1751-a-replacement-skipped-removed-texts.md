# A replacement skipped added notes whose texts had been removed

**Symptom.** A program added 202 notes without ids, trained on them, removed them, and trained on others. On a replacement it added new notes with the same texts, and they got
no pass. On the old device they would have got all.

**Cause.** A removal starts the text's next generation, but steps uploaded such keys only for notes that the device still had. So the history never stated the removal.

**Fix.** Later steps upload the generation keys of removed notes too, up to 128 each, and each once.

**What cannot be fixed.** A text that was *not* removed is still the old note when it is added without an id, after a restart as on a replacement. A program that adds all its notes at each start, as those
for 0.3.1 must, and one that adds a new note with an old text make the same calls.

| Option | Outcome |
|---|---|
| A random id for each note, as in [the Android client](1745-android-replacement-skips-recurring-texts.md) | Not built: a program for 0.3.1 would store and train all its notes again at each start. |
| A random salt for each data directory | Not built: such a program would repeat all passes on a replacement, and the other kind would still skip at each restart. |
| Compare a start's additions with the stored order | Not built: it misjudges a reordered or trimmed list, and a first note that recurs. |
| Keep the identity, and require ids of programs that add each note once (chosen) | docs/device.md states the rule. |

**Cost.** 8 bytes of history for each removed note. Removals after the lost device's last step are still lost with it.

**Tests.** `test_text_that_was_removed_before_a_replacement_is_a_new_note`. `test_stored_text_is_a_new_note_at_a_later_start_only_with_a_new_id` shows the rule.
