# The Android client's resident memory

**Problem.** With Pythia-1.4b's front and a full store of notes, the library exceeded 1.2 GB ([1748](1748-android-and-enrollment-checks.md)). One step in eight runs on the base front, whose mapped file
then stayed resident beside the front: 403 MB each.

| Option | Verdict |
|---|---|
| Keep the notes' texts on disk | Too little (1748) |
| Release the file's pages after the step | The peak is during the step. |
| Run the graph block by block | Needs another bundle format. |
| Release them every 50 ms during the step, and after it (chosen) | ONNX Runtime reads one tensor after another, and a released page returns from the page cache. |

`benchmarks/device/android_cost.py --blocks 2 --history-steps 128`, with both versions at the same time on a busy machine. The store had 199,000 notes of 104 characters, nearly all Chinese.

| Work | Peak resident MB, before | After | CPU time, before (Python beside it) | After |
|---|---|---|---|---|
| Steps of 32 tokens | 965 | 813 | 181 to 190 ms (148 to 221) | 160 to 179 ms (197 to 236) |
| Steps of 256 tokens | 1,145 | 868 | 1.24 to 1.30 s (1.19 to 1.31) | 1.36 to 1.50 s (1.21 to 1.45) |
| The same with a full store | 1,372 | **1,083** | | |

An earlier run of the new version took 1.12 to 1.18 s for a long step, against Python's 1.21, so a cost in CPU time is not established.

**What it does not change.** The pages were clean, so the system could always evict them, and they stay in its page cache. The process's resident size falls, but the device needs no less free memory to avoid rereading the file.
