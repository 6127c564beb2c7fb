"""A member's round log on its disk, and the health of that disk."""
