"""Conversion of a Hugging Face model into a job directory, and of a checkpoint back into a model."""
