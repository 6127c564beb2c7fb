"""The replicated state in memory, and its committed copy in the log."""
