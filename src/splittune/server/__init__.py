"""The server process: HTTPS APIs, admission and monitoring around one pool member."""
