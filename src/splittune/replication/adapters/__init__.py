"""The implementations of `replication.ports`: disks, metadata stores and the peer transport."""
