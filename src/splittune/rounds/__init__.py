"""Admission, commit, membership and recovery logic. All I/O goes through `protocol.ports`."""
