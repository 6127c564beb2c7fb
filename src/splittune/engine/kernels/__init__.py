"""Compiled forward and backward passes of the back, for any CPU that LLVM supports.

`tracing` turns the definition in `model.transformer` into instructions, `program` assigns their buffers,
`interpreter` executes them on one microbatch, and `task_graph` distributes a round over threads. Kernels
take raw addresses and check no bounds, so callers validate lengths and labels first. Sizes and precision
are run-time values, so the code is compiled once per machine.
"""
