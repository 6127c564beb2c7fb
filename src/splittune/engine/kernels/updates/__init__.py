"""Passes over one tile: its encodings, the optimizer's step and the packing of its weights."""
