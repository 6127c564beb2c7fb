"""Compares the commits that disks prove with those of the metadata store."""
