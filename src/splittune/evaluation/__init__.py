"""Comparison of the service with ordinary full training."""
