"""What one server counts while it serves steps. `monitoring` merges the counts of all servers."""
