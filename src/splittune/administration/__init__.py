"""Tools that operate a running pool through its operator API."""
