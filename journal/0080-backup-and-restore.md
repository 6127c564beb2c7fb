# Backup and restore

**Problem.** No server holds the whole state: a tile's optimizer state is only in the logs of its three
holders, and the next snapshot deletes it. A backup must be one version and must not stop training.
Only the chosen options were built.

| Question | Option | Verdict |
|---|---|---|
| Consistency | Pause the job | Rejected: it stalls the fleet, and a failed backup leaves the job paused. |
| | Copy every holder's log | Rejected: up to 32 rounds of updates in addition to the weights. |
| | A lease that delays log truncation | Rejected: new state on every server, and a slow client makes logs grow. |
| | One server copies its weights in memory, then at once fetches that version's optimizer states with the catch-up query | Chosen. A truncation in between fails the request, and the client retries. It needs no new peer message. |
| Restore | A start-up mode in which servers load a backup | Rejected: a second recovery procedure. |
| | Write one server's log: a snapshot and a committed round without steps | Chosen. The rest is the restart of a whole pool. |

The history is immutable below the version's step count, so it is paged afterwards with no coordination.

**Measured** with `benchmarks/operations/backup.py` on the reference model: 3 servers of 2 threads and 4 devices, on a
busy 32-core AMD EPYC machine (load average 26). Each backup is followed by a control period of equal length.

| Run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Backup, seconds | 1.11 | 1.38 | 1.47 | 1.44 | 1.74 |
| Longest gap between acks during it | 0.24 | 0.26 | 0.32 | 0.34 | 0.38 |
| The same in the control period | 0.19 | 0.28 | 0.28 | 0.43 | 0.36 |

The state is 74 MB, and `restore` took 4.8 s. Peak load, a long history and the 1.4B model were not measured.

**Planned stops.** A new member joins before it has the history, so replacing all servers in quick succession
could discard the only full copy. Refusing to admit it until then would make the join time grow with the
history. Instead a stopping server keeps serving until its peers have the history. That cannot cover a kill or
a stop of the whole pool, so `check-removal` answers the question that matters: may this disk be discarded?

**Successor jobs** reuse the signing key, and at first started with no revocations, so a revoked credential
became valid again. The rules now come from the pool at the time of `export` or `prepare`. Storing them in
the checkpoint would be wrong: a pinned checkpoint predates the revocation of the device whose training is
being undone. A revocation made after that read still does not carry over; that needs state shared by jobs.
