# Checking the deployment guide

**Problem.** A guide that nobody has run has errors. The shell blocks of `docs/operations.md` and
`docs/recovery.md` were extracted and run in order on one machine. Three etcd members with mutual TLS, three
servers and one added server each had a network namespace with the guide's address, their own `/etc`, `/var`
and `/opt`, and an unprivileged user. After each procedure that restarts servers or changes their certificate,
a device took steps and a revoked device was rejected.

Differences from a real installation: 3 servers instead of 24, and a tiny model. Scripts replaced `ssh`,
`apt-get`, the installation of the wheel, and `systemctl`; the last read `User`, `EnvironmentFile` and
`ExecStart` from the real units. The units pass `systemd-analyze verify`, but their sandbox options have not
run under systemd.

The first run failed at the restore: the successor-job procedure had changed the data directory's path, which
the restore procedure assumed. `restore` refused the non-empty directory. Now the path is constant and old data
is moved aside. The second run passed in 241 s.

| Choice | Reason |
|---|---|
| `doctor` takes the options of `serve` | One environment file feeds both, so they cannot differ. |
| `doctor` is not an `ExecStartPre` | One unreachable etcd member would then prevent a restart. |
| `TimeoutStopSec=infinity` | The default 90 s would kill a server that is still sending the history. |
