"""A member's view of the other members and of the metadata store."""
