# Float16 uploads in adapter jobs

**Problem.** A scalar must be as exact as with float32 products on float16 uploads. 1880 left adapter jobs out, because a frozen matrix exists only as int16 codes, and Pythia-1.4b has no
memory for another copy.

**Design.** The plus pass of such a step multiplies in float32 by all three matrices of a layer. The factors come from their tiles. A frozen matrix is widened from its codes, one panel at a time.
