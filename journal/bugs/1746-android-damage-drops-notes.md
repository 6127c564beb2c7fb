# Damage to the Android note store dropped notes

**Symptom.** After a truncation of `notes.log`, or damage to its last frame, the device opened without those notes and without an error. Damage to an
earlier frame made all notes unreadable.

**Cause.** In one file, a damaged end looks like an interrupted append.

| Option | Result |
|---|---|
| A commit record after each frame | Not built: it costs the same second sync, only detects the loss, and misses a truncation. |
| A copy that is written after each durable change (chosen) | Either file repairs the other. The copy holds only frames that were durable, so damage to the end of both is an error too. |

A rewrite deletes the copy first. So the files never hold different revisions, and a removal succeeds on a full disk. A failure to write the copy is only logged,
since the note is already durable.

**Cost.** Twice the disk space and the syncs for notes. If both files are damaged, the library does not merge their intact frames.

**Found with it.** `close` kept the directory locked if a write of the event file failed (`test_close_releases_the_directory_although_a_write_fails`).

**Tests.** `test_damage_to_one_file_at_a_time_loses_no_note`, `test_damage_to_both_files_is_an_error_that_keeps_them`.
