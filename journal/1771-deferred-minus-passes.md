# Deferred minus passes

**Problem.** About 350 ms of a round of 800 pass between a member's last gradient and the updates, and most of that cannot be predicted or removed (1770). A stale quarter fills 130 ms.
More stale steps cost accuracy. The minus pass is a third of the products, and no gradient depends on it.

| Option | Share of the work that can wait | Cost |
|---|---|---|
| A stale quarter alone | 21% | |
| A stale half | 42% | 0.4 to 0.5 points |
| Weight gradients of the stale steps first | 25% | Not built. It needs a float32 sum for each weight. |
| Run the plus pass again beside the deferred minus pass | 46% | Not built. A third more products. |
| Save every activation that the minus pass reads | 46% | Not built. 133 kB a token. |
| **Save the products' and the attention's outputs, and repeat the norms and activations** | **46%** | 90 kB a token |

**Design.** `kernels/program/deferral.py` derives a second program from the traced one. An instruction that touches an operand of the minus pass moves to further stages. Each operand of the plus pass that it
reads is copied past the caches, or computed again. So no model family has code of its own for this, and the engine's tests compare every family's bits with and without it.

- A scalar must not depend on whether its step was deferred. The product used to add the plus pass's outputs to the difference while it stored that. Reading them there from cold memory, 44 cache lines at a time, would stall it,
  so a row-wise addition follows in both programs, as it already did with adapters.
- The deferred stages have the lowest priority, so they also run while a round waits for more steps. They advance together, because the commit waits for the last score.
- The next round starts its stale steps while they run, and repacks no tile until they have ended.
- Their memory is the last quarter of the activations' memory. A model for which that holds fewer than 4,096 tokens does not defer, and neither do adapters, float32 or a single server.

**Results.** On two shared Zen 5 cores with 128 steps, in three alternating runs, the last gradient left after 458, 439 and 422 ms instead of 562, 689 and 660. The whole computation took 675, 642 and 626 ms
instead of 563, 691 and 661, so its cost was below that machine's noise. On 24 servers a step took 19.8 to 20.4 ms of CPU time, against 19.0 to 20.1 on other hosts before.
Those were Zen 4, where the most that a pool acked rose by a quarter or more, between different clusters. On Zen 5 it changed nothing at 9,000 steps/s (1772).

**Wrong guesses.** 0243 and 1560 rejected this unbuilt, for its memory traffic. Streaming stores made that a few percent. A slow member's scores were expected to stay off the critical path, but
they follow the last update in about half of the rounds, by up to 150 ms.
