"""Wire formats and their connection."""
