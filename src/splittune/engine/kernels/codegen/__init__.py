"""Compilation with Numba, and the vectors, memory accesses and matrix views of all kernels."""
