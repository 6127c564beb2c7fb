"""The operator's client, enrollment, backup, preflight checks and verification."""
