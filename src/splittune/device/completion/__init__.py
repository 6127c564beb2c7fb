"""Completions and word suggestions, from the model or from the device's own notes."""
