"""The server side of training: scoring, gradients, the tiled optimizer and weight updates."""
