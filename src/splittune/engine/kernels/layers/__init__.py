"""The transformer's other operations: attention, norms, activations and the loss."""
