"""Compiled forward and backward passes of the back, for any CPU that LLVM supports.

`tracing` turns the definition in `model.transformer` into instructions, `program` assigns their buffers,
and `interpreter` executes them on one core without the GIL. Kernels take raw addresses and check no
bounds, so callers validate lengths and labels first. Sizes and precision are run-time values: the code
is compiled once per machine, and Numba caches it on disk.
"""
