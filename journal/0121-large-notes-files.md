# A million notes on a handheld

**Problem.** A device parsed its whole notes file at each append, and held every note as a string and as a token array.
`benchmarks/device/notes_cost.py` on the reference model, one run each, on a 32-core machine that other work shared:

| Case | Before | After |
|---|---|---|
| One line of 43 MB | 57 s, 6,040 MB | Refused in 8 ms, 107 MB |
| 1,000,000 lines of text: start | 49 s | 6.5 s (3.9 s in a later run) |
| Packing a step after an append | 2,014 ms | 0.7 ms |
| Packing a step otherwise | 0.07 ms | 0.4 to 0.5 ms |
| Peak memory | 1,193 MB | 145 MB |
| Peak memory after 290,000 acks, with the log decoded as a list | | 232 MB |
| The same, with the log decoded lazily | | 169 MB |

The parts of the design were not measured separately, except the last. Packing is slower because a note is now
tokenized at each pass.

**Design.** Text goes to an unnamed temporary file, so rotation of the notes file cannot remove it and no format is
stored. Keys, offsets and pass counts are arrays. Only the next 2,048 segments are Python objects; a vectorized scan
refills that queue. The order is a pure function of keys and pass counts (`compute_priorities`), so a restarted device
packs the same step. Segment keys are unchanged: 900 steps logged by 0.1.0 and continued by this code ended with
exactly four passes over each of 1,078 segments. The pseudorandom order differs, so a step whose ack is outstanding
during the upgrade is credited to other notes.

| Option, not built | Why not |
|---|---|
| A persistent index in SQLite | It would shorten starts further, but adds a stored format, and must still read the file to trust the index. |
| A heap of all segments | A tuple and its integers take over 100 bytes per note. |
| Tokenizing every note lazily | Each segment has its own pass count, so the number of segments must be known. Notes with about as many bytes as a step has tokens, or more, are tokenized when they are read; a file of such notes starts slowly. |
| Hashing the whole earlier content to detect a rewrite | It costs the file's size at each append. Both ends are compared instead, so an edit of equal length in the middle, made together with an append, is seen at the next start. |

**Wrong guess.** The notes looked like the only large structure. The ack log of a long-lived device, decoded as a
list, added twice as much memory as a million notes.
