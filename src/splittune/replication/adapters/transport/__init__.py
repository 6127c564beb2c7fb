"""The implementation of `Network`: authenticated, encrypted messages over direct TCP connections."""
