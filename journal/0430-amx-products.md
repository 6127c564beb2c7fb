# Products on Intel's AMX

**Problem.** Recent Intel servers have a matrix unit, and the kernels used only their vector instructions.

**No figure is available.** The change (bed7672) was developed and tested on an Intel machine with AMX. Its speed measurements were lost with that machine,
and no later machine had AMX. This entry was written from the code. Later changes to the kernels, including [0420](0420-sampling-the-tokens-of-the-backward-pass.md),
are not known to have run on AMX.

**Design.**

- The int8 products and the bfloat16 row products read the same packed layouts as the vector kernels, in blocks of 16 rows and 64 columns.
  A weight gradient first transposes its left panel on the stack. Microbatches with fewer than 61 or more than 512 packed rows use the vector kernels for it.
- Both int8 kernels share the conversion of integer totals to outputs, so they give the same bits. AMX rounds bfloat16 products differently.
  A server's recorded arithmetic therefore includes `amx-bf16`, and deep verification of its rounds needs AMX.
- Each product configures and releases the registers, so threads need no initialization and other libraries may use another configuration.
- A process asks Linux for permission at import. If that is refused, it uses vectors. The key of the cached kernels includes the outcome.

**Tests.** `tests/engine/kernels/test_amx.py` checks that:

1. a process without permission computes the same int8 scores and gradients with vectors, for microbatches from a few rows to over 512;
2. a process with the recorded arithmetic repeats the bits of training;
3. results are unchanged after oneDNN has used AMX on the same thread.

**All three are skipped without AMX.** On a CPU with it, all other engine tests also run on AMX. Run `pytest tests/engine` there before relying on it.
