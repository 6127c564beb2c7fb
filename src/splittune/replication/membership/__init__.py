"""Who is in the pool: heartbeats, the decision to raise the epoch, and one member's life cycle."""
