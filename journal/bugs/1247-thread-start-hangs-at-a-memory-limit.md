# A server hangs if a thread starts exactly at its memory limit (open)

**Found by.** An independent, model-labelled test of resource limits.

**Symptom.** After `prlimit` lowered a running server's `RLIMIT_DATA` to its current size, it hung in 3 of 6 trials, and ignored SIGTERM. The others evicted
it, and no step was lost. A limit that was set at the start caused no hang in 24 trials.

**Cause.** `Thread.start` waits for ever if the new thread raises MemoryError before its first statement
([CPython issue 140746](https://github.com/python/cpython/issues/140746)). The event loop starts threads, also through the standard executors.

**Fix.** None. These options were not built:

| Option | Verdict |
|---|---|
| Exit when the event loop stops | A frozen file system can block the loop too, on a server whose memory has the last copy. |
| Exit from `sys.unraisablehook` | It runs on the failed thread, which cannot allocate a Python frame. |

**Test.** `test_thread_start_at_the_memory_limit_does_not_block_the_event_loop`, which is expected to fail.

**Cost.** None.
