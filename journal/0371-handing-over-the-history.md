# Handing over the history before a planned stop

**Problem.** With three copies ([0321](0321-three-copies-of-the-history.md)), stopping three servers with SIGTERM and erasing their disks lost history,
unless the operator ran `check-removal`. Release 0.2.0 tolerated that.

| Option | Verdict |
|---|---|
| A warning, and `check-removal` (before) | It loses data with default settings. |
| Always wait for three copies on other servers | A rolling restart would copy every share. A stop of the whole pool in turn would move all history to the last three servers. |
| Wait for two copies on servers that stay, or one if more than three are absent (chosen) | A single stop finds two copies and does not wait. |

A leaving server is left out of the placement, and marks its inventory before it asks for the others'. So of the holders that stop together, the last to mark
counts none of the others. A copy that its holder has withdrawn for deletion does not count either.

Only the number of absent servers tells a removal from a stop of the whole pool. When more than three and more than half are absent, the wait ends after 20 s with a
warning. Erasing those disks without `check-removal` can still lose history.

`tests/simulation/test_history_handover.py` erases 3 of 6 and 5 of 10 servers, which include all holders of a segment, at once and in turn. No step is lost. A stop of one server, or of
all at once, takes under 2 virtual seconds and copies nothing.
