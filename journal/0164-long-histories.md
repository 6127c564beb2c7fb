# Restoring a long history

**Problem.** Restoring 290,000 acks took 79 s. A server spent 60 s of CPU on it, and the device used nine BLAS threads.

**Server.** A device's records form a linked list through the history, and each link took a trip to the disk thread and
several NumPy calls. The disk thread now follows up to 256 links per trip, and checksums are verified in one batch. A
damaged or missing record ends the batch and takes the old path, which repairs it. The limit bounds how long a write to
the same file waits. `benchmarks/device/history.py`: 33.6 s of CPU before, 3.2 s after.
An index by device would read sequentially, but it is a second stored structure for a rare request.

**Device.** Replay now uses the runtime's `thread_count`, 1 by default, like the forward passes. It takes 0.31 s per 1,000
steps on a busy machine, or 90 s for 290,000, and two thirds of that is in the exact matrix product of journal/0035. So
the whole restore is not quicker than before; it leaves the handheld's other cores and the server alone.
