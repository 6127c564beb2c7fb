# An Android replacement skipped new notes with recurring texts

**Symptom.** A device trained on "bin empty" twice and was replaced. A worker typed that text on the replacement, and it got none of its 4 passes.
Each text lost as many notes as the old device had stored with it.

**Cause.** The keys of a note without an id came from its text and its number among equal notes, which starts at 1 in an empty store. So the history
counted the old device's passes for the new note.

| Option | Result |
|---|---|
| Count a note as new if it is added after the history was restored | Not built: a handheld takes notes all day, and first trains at night. |
| A separate call that adds notes of an earlier device without ids | Not built: `addNotes(textsById)` already says that. |
| A random id, which is part of the keys like any other (chosen) | 12 of 12 passes instead of 8. It replaces the occurrences, and the counts of removals in notes and acks that journal/1740 describes. |

**Cost.** An application that adds the old texts without their ids repeats their passes once. So does a library that replaces a Python client whose notes had no
ids. That includes all devices before 0.4.0, so reading their pass markers would gain nothing: an unread marker repeats a pass, and never skips one.

**Test.** `test_recurring_text_gets_its_passes_on_a_replacement`.
