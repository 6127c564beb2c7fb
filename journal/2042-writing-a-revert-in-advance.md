# Writing a revert's log entry in advance

**Problem.** A revert should pause the acks for at most two rounds. [1821](1821-revert.md) measured more at 127M weights. A trace of such a server showed a pause of 5.7 s among rounds of 2.2 s:
0.3 s to apply the parent, 0.4 s for checksums, **4.5 s to write the 1 GB entry**, and 0.5 s until the next round's acks.

**Wrong guess.** The updates' unsynced temporary file was thought to compete for the disk. In isolation, the write and its sync took 0.6 to 0.7 s whether or not that file had been synced. In the server, writes
of 118 MB took up to 0.44 s of CPU time each, probably for fresh pages of this virtual machine. No faster write would be independent of the disk and the model's size.

**Decision.** While it prepares the replacements, each holder streams its tiles into a file `prepared-KEY` beside the log, and syncs it. The file has no header or index, so nothing can read it as an entry.
When the log gets an entry that has all those blobs, by their sizes and checksums, it appends the others and the index, syncs, and renames the file. The result has format 2, as snapshots do, which every reader knows.

If the file is missing, has another size, or holds other tiles after a change of holders, the log writes the whole entry as before. A restart or the replacements' expiry deletes an unused file.
The space is that which the revert already reserved for its entry.

| Option | Verdict |
|---|---|
| Start the write at the round's plan | It gains at most the parent's remaining time, and an entry would precede its parent's commit. Not built. |
| An entry that refers to the prepared file | A new stored format, and two files for one copy. Not built. |
| Match the blobs by identity instead of checksum | It would save about 0.1 s a gigabyte, and keep the mapping of a failed disk. Not built. |

## Result

`benchmarks.pool.revert_pause` with one server of 3 threads and `--trace-file`, on a machine with a load of about 30 on 32 cores. The pause runs from the acks of the revert's parent to those of the next round with steps.

| Model | Entry | Pause of each revert | Longest interval during each command | Median and longest without one |
|---|---|---|---|---|
| SmolLM2-135M, 5 steps/s offered | In the round | 5.7 s | 5.7 s | 2.2 s, 2.7 s |
| | **In advance** | 1.7, 1.9 s | 3.5, 3.2 s | 1.4 s, 2.3 s |
| Reference, 30 steps/s | In the round | Not traced | 0.89 to 1.06 s | 0.69 s, 0.96 s |
| | **In advance** | 0.22, 0.28, 0.40 s | 0.75 to 0.89 s | 0.53 s, 0.94 s |

The pause is now under two rounds with both models. The larger model's longest intervals, of 2.2 and 2.4 median rounds, now fall in the minute before it, while the server converts one checkpoint and saves another on the three cores that train.
At light load, the intervals alternate between about 0.1 and 0.8 s without any command, so their median varies between runs; 1821's 0.15 s was the short kind.

The simulated operator prepares the entries too. 40 fault schedules with 91 reverts passed.
