"""The forward pass of completions, on weights that are not packed and with stored keys and values."""
