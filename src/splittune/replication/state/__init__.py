"""The replicated state in memory: the ledger, and the replica of the weights."""
