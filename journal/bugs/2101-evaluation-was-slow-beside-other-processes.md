# Evaluation was slow beside other processes

**Symptom.** On 32 cores at a load average of up to 88, `make demo` took 510 s and 80 minutes of CPU time, although it trained for only 240 s.

**Cause.** `NoteScorer` gave OpenBLAS one thread for each core, for products of 512 rows. Those threads spin until the slowest has finished, so each product waited for a preempted thread's next time slice.
The softmax and the activations ran on one thread.

**Fix.** A thread pool scores whole batches, each with one BLAS thread. `splittune evaluate` on 1,000 notes (32,509 tokens) of the reference model, on 3 cores, with equal results:

| Other load on those cores | Before | After |
|---|---|---|
| None, three alternating runs | 10.0 to 10.7 s | 8.2 to 8.7 s |
| Four busy loops, one run | 123 s | 20 s |

A second demo, at a load average of up to 114, took 364 s and 21 minutes of CPU time, of which it trained for 275 s.

| Option | Verdict |
|---|---|
| Fewer BLAS threads | Not built. Three already took six times as long, and an idle machine would lose its other cores. |
| Smaller batches if there are few notes | Not built. The rounding would depend on the number of cores. |

**Cost.** Each thread holds one batch's logits: 8 MB with 4,096 tokens, and 103 MB with 50,304. The exponential is now in place, which halves that. Fewer than 512 tokens use one core.

**Test.** `test_totals_do_not_depend_on_the_thread_count`.
