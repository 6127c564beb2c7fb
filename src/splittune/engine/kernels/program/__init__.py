"""Traces the model into instructions, and runs them on a round's microbatches."""
