"""The type of large binary values."""

# A flat sequence of bytes. Nobody writes to a buffer after passing it through an interface.
Buffer = bytes | bytearray | memoryview
