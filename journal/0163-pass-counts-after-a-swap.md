# Pass counts after a handheld swap

**Problem.** Pass counts existed only in a device's ack log. A replacement with the same notes trained on all of them
again, which doubles that device's weight in the back. The pool must not store note text, and a replacement with other
notes must not lose any (journal/0037).

| Option | Outcome |
|---|---|
| Repeat the packing for each downloaded seed | Right only if all notes existed from the first step, which is not how devices get them. Uses up other notes. |
| Store each step's note hashes in the pool | Exact, but step records have a fixed width, and the history, backups and verification would need a migration. |
| Store the note count and a check per step, and repeat the packing | Handles appends. One step that does not match, such as one of the release, spoils all later ones. |
| Store a threshold of the schedule per step (chosen) | Each marker stands alone, and recovery tokenizes nothing. |

Notes are taken in order of a priority that depends only on a note and its pass count. So "none of my first n notes is
below this priority" gives a lower bound of every count, and the maximum over all markers is the count itself, except
for the later notes of a last step that spanned two passes. An idle device's marker is always exact.

**Where it is stored.** The marker replaces the last 8 of the payload hash's 16 bytes, which the pool already stores and
returns. No format on the servers changes. The hash tells one device's attempts apart and names kept payloads; 64 bits
are enough for both.

**Its bits.** A first design had the note count and a 16-bit check. A device tests every marker, so with 100,000 markers
a false match, which would skip untrained notes, was nearly certain. The marker now has a 44-bit hash of the notes, keyed
with the credential, and no count. With 10,000 notes and 10,000 markers of other notes, the chance is 6 in a million;
with 100,000 of each, 6 in 10,000.

**Correction.** A test that allowed 3 repeated notes failed with 4, because the steps' sizes depend on the random job id. Runs with random seeds then showed two more cases.
A restart of the replacement recovers the downloaded passes from markers again, and the markers after a large step that spans two passes can omit its later notes for a few more steps.
We documented both, and left them. The test now allows only those particular notes to repeat. A model-labelled second check found it stricter about which notes repeat, but not about their number.
