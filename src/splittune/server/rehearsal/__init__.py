"""Submits steps that rehearse earlier text, and stores their teacher."""
