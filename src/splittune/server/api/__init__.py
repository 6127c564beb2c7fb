"""The HTTPS listener and its handlers."""
