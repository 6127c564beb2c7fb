# The kernel cache's checksum, and int32 sums

Both leads are from an independent, model-labelled reading of the journal.

**Fixed.** Compiled code embeds `GROUP_SIZE`, whose module the cache's checksum omitted, so a change to it alone would have loaded old code. The checksum now covers every module that a kernel
imports, which `test_checksum_covers_every_module_that_a_kernel_imports` enforces. It costs nothing.

**Not reproduced.** A gradient's int32 sum holds about 66,000 tokens. Each sum covers one microbatch, and microbatches are added in float32. A microbatch has about 200 tokens and one note
of at most 65,535, which fits; see `test_no_microbatch_overflows_the_int32_sum_of_its_gradient`.
