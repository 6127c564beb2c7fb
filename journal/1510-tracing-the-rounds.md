# Tracing the rounds

**Problem.** In 1300, 2.3 of a server's 8 cores were idle while steps were late. The status has six consecutive phases for each member, but rounds overlap,
so those cannot say what an idle thread waited for, or which member the others waited for.

**Design.** One `RoundTimeline` for each attempt replaces `phase_end_times` and `durable_time`, and the status's phases come from it. With `--trace-file`, each event
also reads the wall clock, the queue's length and the compute threads' CPU clocks. Between two events, a member's state is constant and its threads' running time is exact, so
the report attributes every second in which a thread did not run to one state.

| Option for the threads' waits | Verdict |
|---|---|
| A counter for each cause in the task graph | Not built. It misses the time outside a computation, and changes with every redesign of the graph. |
| A sampling thread | Not built. Each sample takes the GIL from the event loop. |
| `schedstat` at each event | Not built. Reading a file releases the GIL. It is read once a second, to separate ready threads from blocked ones. |
| The threads' CPU clocks at each event (chosen) | `clock_gettime` keeps the GIL. |

**Clocks.** A pair's offset is half the difference of its message delays in the two directions. On one machine, where the offset is 0, three members were within 0.2 ms.
Arrivals have the event loop's time, which has a resolution of 1 ms and is that of the iteration's start.

**Cost.** At first, the trace's thread took 1.6% of a core, in a version that listed the machine's processes every second to find the front end. It now does that every 5 s.

**Limits.** The engine does not report when a round releases the packed weights, so the time in which two computations overlap is one state. A step's queue time includes
the rounds that dropped it. The event loop's CPU time is not divided between sending and the round logic.
