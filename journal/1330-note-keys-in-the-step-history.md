# Note keys in the step history

**Problem.** A replacement device repeated passes, because the pool stored 11 bytes of a step's progress and not which notes it had. A step now
uploads an 8-byte key for each note: 2 to 3 on average, and up to 128 by default. The history had fixed rows of 72 bytes at offsets that follow from
the step number. Repair, scrub and handover depend on that, and on a rewritten row being the same bytes.

**Layouts.** One round of 10,000 steps with 2.5 keys each, written and synced (`experiments/history/note_key_layouts.py`). The ranges are the medians
of three alternating runs of 30 rounds, on a machine whose 32 cores were overloaded.

| Layout | Bytes a step | Event loop, ms | Until durable, ms |
|---|---|---|---|
| No keys (0.3.1) | 72 | 1.0 to 1.6 | 8.7 to 9.9 |
| A slot for 128 keys in each row | 1,096 | 15.1 to 17.8 | 48 to 59 |
| A second file, to which each disk appends | 92 | 2.3 to 2.5 | 15.5 to 18.6 |
| **A second file, with offsets that the ledger assigns** | 92 | 2.3 to 2.4 | 9.0 to 10.0 |

With offsets of its own, a disk that rewrites a row after a restart moves its keys. A power loss could then leave the new row without them, on all
disks at once, so the two syncs must be sequential. Each failed write also leaks space. The ledger instead counts the keys since the segment's start.
Every disk then has the same two files, a write is idempotent, and the syncs are concurrent. The offset travels with the step, also into a backup, so a
step after a gap can be written.

Not built:

- Keys behind the rows of the same file would need one sync, but make a sparse file of 72 MiB from the first step, whose size no longer locates the last row.
- A wider row, or a third file for the offsets, would need a migration of the open segment or a third sync. A row's position already gives its step
  number, so that word holds the offset and the count instead (`history_rows.py`), and rows of earlier releases stay where they are.

**One checksum.** The row's checksum covers its keys, so a step with a damaged key is missing, and the existing repair restores both. Two cases needed
code. A start notices a segment that has lost one of its two files, since the saved coverage would count it as a copy until the scrub. A ledger's
snapshot has its last round's keys, since the sessions do not, and that round may not be in any history yet.

**Cost.** For each member, in a round of 10,000 steps on 24 members (`benchmarks.pool.round_overhead --round-steps 10000`, with counters on the
simulated ports):

| | 0.3.1 | No keys | 2.5 keys a step |
|---|---|---|---|
| Event loop, ms: median (range) of 12 rounds in 3 alternating runs | 42.6 (32 to 52) | 40.7 (36 to 54) | 43.8 (40 to 61) |
| Scores sent, kB; all other round messages are 14,347 | | 721 | 913 |
| Round log, kB | | 2,238 | 2,438 |
| History, kB | | 720 | 920 |

The differences in time are within that machine's noise; the write alone shows 1.3 ms. Reading and checking a round's steps takes 2.3 to 2.9 ms. A
device's history of 100,000 steps without keys takes 0.7 s of CPU time, as before (`benchmarks.device.history`). The pool also sees which of a device's
steps had the same note.

**Tests.** `tests/replication/formats/test_history_files.py` and `tests/simulation/history/test_note_keys.py`. Two thirds of the random fault schedules
upload keys, and compare every member's with the uploads.
