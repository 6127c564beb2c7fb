"""What members store and send: records, messages, log files and the placement of tiles."""
