"""Stored checkpoints of the model, and predictions from them."""
