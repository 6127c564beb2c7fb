"""Stored formats of a server: the round log and the step history, over `replication.ports.Disk`."""
