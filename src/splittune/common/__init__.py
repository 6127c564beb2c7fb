"""Errors, durable files, certificates and tokens."""
