"""The capacity benchmark and its references."""
