# A failover committed a command in an abandoned pool

**Symptom.** `revoke` and `extend` sent no `history_id`. With the URLs of a restored pool and of the one that it replaced, they could report success
after a commit in the replaced one.

**Cause.** Each command had to ask for the restriction. `execute_command` added it only where it also read `after_version`, and these two commands
read that themselves. Only `backup`, `export`, `prepare` and `check-removal` compared the URLs' lineages.

**Fix.** `OperatorClient` selects its lineage before its first request, and one function adds it to every query. A new command cannot omit it.

| Option | Result |
|---|---|
| Call a selection function in every command | Not built: the next command can forget it again. |
| Select with the current `GET /version` | Not built: `shrink` must work while the pool answers no current read. |
| Select with the server's own version, `GET /version?local=true` | Chosen. It needs neither etcd nor a peer. |
| Make the server require `history_id` | Not built: documented raw requests omit it. |

**Cost.** One request to each URL for a client's first call. A URL that hangs delays a command by 2 s. A client no longer follows its pool
through a restore or a recovery, so a program must call `reset_lineage`.

**Test.** `tests/operations/recovery/test_replaced_pool.py`.
