"""Statistics, status, warnings and metrics."""
