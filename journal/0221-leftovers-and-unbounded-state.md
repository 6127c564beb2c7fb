# Leftover files, unbounded state and stale access checks

The rejected options were reasoned about, not built.

**Killed writers.** After SIGKILL, `.staging-output` stayed until the command was repeated; a backup's holds the job's secrets. `export` also left the
downloaded checkpoint beside its output directory, where nothing removed it.

| Option | Verdict |
|---|---|
| Unnamed files (`O_TMPFILE`) | Chosen for the download. Libraries write the outputs by name, and there are no unnamed directories. |
| Stage in the system's temporary directory | It may be in memory, and the move would not be a rename. |
| A cleanup process that waits for a pipe to close | Chosen. It has its own session, and takes a shared lock, so a repeated command waits for it instead of failing. |

After a power loss, or the kill of a whole cgroup, the next run still does the cleanup.

**Optimizer resets.** The list was part of every state digest and status. The optimizer needs only each tile's last reset, but deep
verification needs all. Storing them in the history would need a second record type for an event that takes three simultaneous crashes. The ledger
keeps the last 256 and each tile's last. Entries are numbered, so deep verification reports `unverified` instead of a false violation.

**The held-out curve** was only in etcd, so a restore and `recover-metadata` both lost it. Making it replicated state would cost a round
for each point. Each server copies it to a file and adds that file's points to the store when it starts; `restore` writes the same file.

**`/v1/job` and the bundle.** A server that was copying the state knew no revocations. Refusing while it does not serve would leave the seconds in
which an evicted server does not know it. Both requests now wait for a linearizable read, which all requests within 0.1 s share. Steps do not use it.
