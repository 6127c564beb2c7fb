# Note keys replace pass markers

**Problem.** A [pass marker](0163-pass-counts-after-a-swap.md) is one threshold of the schedule for a prefix of the file. After a trim, an
insertion or a rejected note no threshold describes the counts, so a replacement repeated passes. Each repair had added another encoding, and a step had
to end where a threshold could describe it.

**Decision.** A step uploads 8 bytes for each note, and the pool returns them with the history. [The protocol](../docs/protocol.md#note-keys) has the derivation.

| What the 8 bytes are | Outcome |
|---|---|
| A keyed hash of the note, counted by the replacement | Every note needs another hash at each start, and the secret before the first request. Old ack logs have unkeyed hashes, so two counters. The pool sees repeats. Not built. |
| The hash plus a generation | A replacement finds the generation by a range search. But a count is still a sum over the ack log, the markers and the archives, which must not count a pass twice. Not built. |
| The hash plus generation and pass number, masked for the step (chosen) | The highest key states the whole progress, so all sources merge by maximum. Old logs need no migration: their keys have the offset 0, once for each pass. Only a step's few keys are masked. |

| Source of the secret | Outcome |
|---|---|
| The token, as for markers | It changes when a device is enrolled at another site. |
| A new field of the credential | Existing credentials lack it. |
| The job id and device id | Not secret: a backup would confirm guesses of short notes. |
| The pool, from its signing key and the device id, in grants and history pages (chosen) | Its absence also tells a device that the pool stores no keys and hashes none. |

The mask depends on the seed, which repeats after a restore. Two histories that differ at one sequence therefore reveal the XOR of two keys.

**What stays of markers.** `passes/legacy.py` reads them. The pool still accepts `pass_marker` and announces `max_pass_marker_size_bytes`: without
that field a device of 0.3.1 sends 8 bytes, with which its replacement repeats passes after a rejected note or beyond 255. `accepts_pass_marker` and the lower bound
of a marker's size are gone.

**What failed.** Deleting `uploads.log`, since the history has the keys. An ack after a restart was then logged as a restore, without its token count. The log stays, without its
fsync: after a power loss the history supplies the keys.

**Cost.** 8 bytes a pass in the pool, and 30 bytes and one HMAC a grant. A step saves one fsync. The search spans 4,096 keys, so among a million
trained notes, the chance that any two share a count is about 1 in 4,500 (calculated). A replacement repeats the marker-era passes of a file that was
trimmed after the upgrade, because no later marker covers them.

`benchmarks/device/notes_cost.py --cases jsonl`, a million notes, three runs side by side on a busy machine:

| Case | Start, 0.3.1 | Start, now | Peak memory, 0.3.1 | Peak memory, now |
|---|---|---|---|---|
| No steps | 10.8, 11.7, 16.7 s | 8.9, 11.4, 15.3 s | 153, 153, 151 MB | 154, 152, 150 MB |
| `--acks 300000` | 19.5, 12.4, 10.9 s | 14.4, 11.8, 10.3 s | 167, 169, 174 MB | 175, 168, 169 MB |
| The same with `--trimmed`, so that 900,000 notes are removed at once | | 17.5, 13.0, 11.8 s | | 173, 175, 174 MB |

Packing a step takes 1.2 to 1.4 ms after 300,000 steps, instead of 0.8 to 1.2 ms, and 2.3 to 3.0 ms after that trim. Indexing gains about what the
search costs, because it now reads many notes with one call.

The first search for removed notes used `np.unique` and `np.isin` on whole arrays, and took 266 MB in the last case. A sorted copy of all
segments' highest keys took 175 to 184 MB. It now keeps one flag for each stored key.

**Tests.** `test_replacement_continues_soon_after_a_change_of_the_file` and `test_replacement_continues_one_step_after_a_rejected_note` in
`tests/device/test_replacement.py` were expected failures. `tests/device/passes/test_legacy.py` runs each release.
