"""Generated notes, local pools, emulated fleets, the demo and the benchmarks."""
