"""The rounds of an epoch: plan, computation and commit."""
