"""The handheld client. Imports no PyTorch."""
