"""The round protocol, its ports and their adapters."""
