# One-off checks of the Android client and of enrollment

These model-labelled checks used the tiny model on a busy machine, and ran once each.

| Check | Result |
|---|---|
| 20 Java and Python devices, two for each serial number, a limit of 7, and a kill of one or all three servers meanwhile | 7 owners with distinct ids, a count of 7, and the same outcomes after a restart of each device |
| Expired, revoked and exhausted tokens; renewal, reset and move, with both clients | As documented |
| A backup, further enrollments, renewals and resets, and a restore | As documented, but see below |
| 60 calls of `close` at random times, while five threads train, complete, add notes and release memory | Each took at most 142 ms. All 522 notes had 4 passes, and the digest was right. |
| A full file system of 2 MB | A refused note left no trace, the store opened, and a removal succeeded. |
| Three steps whose upload takes 6 s, through `tbf` | Java 14, 7 and 7 s; Python 13, 7 and 7 s |
| The same with 25 s | Java 73, 16 and 44 s; Python 75, 31 and 30 s |
| 200,000 notes of 104 characters, with a heap of 192 MB | The peak rose from 93 MB to 205 MB with ASCII, and to 241 MB with Chinese characters. |

**A restore hid a token's later devices.** A credential did not name its token, and the restored ledger had no row for it. After
`enrollment-tokens --revoke ID --reset-devices`, both devices that had enrolled after the backup kept training. [bugs/1750](bugs/1750-a-restore-hid-a-tokens-later-devices.md) fixes that.

**Left: memory.** A step of 256 tokens peaks at 1,184 MB with no notes, so a full store exceeds 1.2 GB. Texts on disk would not be enough:
they are only 29 MB of the 67 MB that the ASCII store keeps in the heap (estimated from their length), and 16 MB are available.
