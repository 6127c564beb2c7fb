"""The definition of the transformer, and the decoding that devices and servers share. Needs only NumPy."""
