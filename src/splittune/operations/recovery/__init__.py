"""Backup and restore of a pool, and reconstruction of its commit record from the servers' logs."""
