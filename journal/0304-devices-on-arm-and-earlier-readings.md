# A device on ARM64, and earlier readings of the device pages

## ARM64 in CI

P3 needs a handheld's replay to equal x86's bit for bit, and only x86 had been tested. The test runs conda-forge's ARM64 Python with
manylinux wheels under `qemu-aarch64-static -cpu cortex-a53`. Installing takes 20 s and 1 GB of disk. Replaying 1,000 steps takes 7 s. The
second test trains five steps with ONNX Runtime against an x86 pool. ONNX Runtime crashes at import on an x86 `/proc/cpuinfo`, so the sysroot
has an ARM one. Emulation says nothing about speed, or about a real CPU's BLAS kernels beyond the baseline ones.

## The dashboard

Checked in Chromium on the reference model with 24 devices. With a held-out file from another generator, the held-out loss rose from 4.45 to
5.76 while the devices' unseen notes scored 0.77. 0.2.0 called that overfitting and advised pausing. Memorization cannot lower the loss
of unseen notes, so that case is now a `regression` that names the held-out file.

## Readings that the manual no longer lists

| Measure | Reading |
|---|---|
| A device's CPU time for a step; the target was 12 ms | 11.1 ms with VNNI and 20 processes on one core, plus 1 ms for int8 copies. 16.5 ms for 200 processes on 8 cores without VNNI. 16.3 ms for 620 processes on 8 cores with VNNI and lossy links, which missed the target. |
| Slowest step when 2 of 6 servers go silent, with the client of 0.2.0 | 2.2 to 2.4 s |
| Peak memory with 1,000,000 notes and 290,000 acks | 169 MB |
| Correlation of scalars with float64 | 0.986 to 0.989 with the int8 front, and 0.987 to 0.991 with an exact one |
| Personal fronts, five devices at 50,000 steps | 6.0 to 16.8 points above the base front |
| The same with a back of 32 devices and `epsilon=1e-3` | 78.5% frozen, 78.1% with full training, 84.1% after 8,000 steps |
| Returning after an absence, second run | 81.8% on leaving, 79.9% on returning, 80.8% after 2,000 more steps. The target was a loss of 1 point. |
| Pythia-1.4b on one server of 0.1.0, one step a round | 55 s to the first ack, then 11 to 12 s; 23.7 GB of memory; 16.4 GB written in three rounds; `export` 83 s |
