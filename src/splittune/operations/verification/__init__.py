"""Checks of the promises P1 to P5 against what devices recorded and what the pool reports."""
