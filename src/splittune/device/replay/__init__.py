"""Directions, the update rule and digests: all that determines the bits of a front. NumPy only."""
