"""Packs notes into steps, and counts the passes over each note."""
