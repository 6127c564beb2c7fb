# Untested AMX kernels were on by default

**Found by** an independent, model-labelled reading of the journal. The kernels changed after their last run on a CPU with AMX ([0430](../0430-amx-products.md)). No defect is known, and no such CPU was available.

**Fix.** AMX needs `SPLITTUNE_AMX=1`, or an explicit `NUMBA_CPU_FEATURES`, as deep verification sets it. A comparison at each start would itself have been untested.

**Test.** `tests/engine/kernels/test_compilation.py`, with a replaced list of features. **Cost.** Intel servers lose the gain of 0430 until they set the variable.
