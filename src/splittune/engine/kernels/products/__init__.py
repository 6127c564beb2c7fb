"""The linear layers' matrix products, and the packing of their operands."""
