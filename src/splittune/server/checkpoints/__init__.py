"""Stored checkpoints of the model."""
