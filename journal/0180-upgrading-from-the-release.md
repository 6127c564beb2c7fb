# Upgrading from 0.1.0

**Problem.** Almost every writer of stored state changed after 0.1.0: tiles gained an average, optimizer state left the round log, and the
ledger, ack log and pool record gained fields. Each change had a unit test with released bytes, but nothing opened a whole deployment.

## Where the old state comes from

| Option | Verdict |
|---|---|
| Committed fixtures | Binary files with secrets and certificates that expire. They cannot run a released device or server. Not tried. |
| Today's code with old encoders | Tests our memory of the format. Not tried. |
| `git archive` of the release, run through its commands (chosen) | Needs the history, and compiles the release's kernels once. It uses today's dependencies, so a dependency bound that excludes the release will break it. |

The tests compare a backup by the release with one by today's code: weights, optimizer state, history and pinned checkpoint byte for byte, and the
ledger by field. That holds after SIGTERM and SIGKILL, on etcd and SQLite, after `restore` and after `recover-metadata`.

Equal bytes do not show that the optimizer continues, so both releases also take the same step from the same backup, on the tests' tiny model:

| Today's update against the release's | Ratio of norms | Cosine |
|---|---|---|
| As it is, with int8 products and clipping | 1.0003 | 0.995 |
| With the optimizer state dropped, to check the test | 0.84 | Not recorded |

We expected these tests to find a break, and they found none. Reading the stop paths for them found one loss elsewhere: `up` killed its servers at
Ctrl-C, which was harmless while the log held the optimizer state, and now reset it at every restart. It drains them.

## The length of the stop

A first start compiles the kernels: 43 and 46 s of CPU time, and 57 and 98 s on a busy machine. With a filled cache it takes 1 s.

| Option | Verdict |
|---|---|
| Compile in `doctor` | A check that monitoring runs would take a minute. Not tried. |
| Load the job's engine ahead of time | Holds a second copy of the model beside the running server. Not tried. |
| `compile-kernels`, on a tiny model (chosen) | The compiled code does not depend on the model, which a test checks. |

Numba's cache is keyed by the source's directory, so each release gets its own virtual environment, and a symbolic link selects it. A wheel installed that
way found its cache through the link.

`python -m benchmarks.faults.upgrade`: the reference model on 3 one-thread servers and etcd, with 8 released devices at 4 steps/s, on 24 cores at a load average near 80.
The longest gap between acks was 6.8, 8.3, 18.6, 7.3, 9.2, 6.5, 6.3 and 6.5 s. The third run coincided with a package installation and a 600 MB job on the same
disk; its logs were not kept, so that cause is a guess. The last five runs observed 6 s before and after the stop instead of 20. Starting 24 machines over SSH is not included.

In a ninth run the kernels' source changed just before the stop, which invalidated the cache. Its gap of 50.3 s is thus one without `compile-kernels`.
