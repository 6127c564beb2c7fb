"""The rounds of an epoch: plan, computation, exchange and commit."""
