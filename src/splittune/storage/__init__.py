"""Stored formats of a server: the round log and the step history, over `protocol.ports.Disk`."""
