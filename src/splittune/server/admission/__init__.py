"""Admission, routing and queueing of steps."""
