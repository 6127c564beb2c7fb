"""Reads users' notes files: text, CSV and JSON."""
