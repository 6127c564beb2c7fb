# Deep verification of a pool of mixed CPU types

**Problem.** Deep mode compares bits ([0070](0070-deep-verification.md)), and computed every round with the verifying machine's instructions. A
server of another CPU type rounds differently, so a correct run was reported as a P1 violation ([0192](0192-kernel-review.md)).
Three computations depend on the CPU: a member's scores and gradients, the optimizer step of the tiles that it owns, and the rehearsal
steps that it generates with NumPy and OpenBLAS.

| Option | Verdict |
|---|---|
| A tolerance | Rounding differences outgrow one lost gradient (0070). |
| Report `unverified` for a mixed pool | Removes the false violation, but finds no lost gradient either. |
| Every member uses the arithmetic of the oldest CPU | One old server would slow all the others. |
| Infer each member's arithmetic from its losses | A member without steps still runs the optimizer on its tiles, and leaves no loss. |
| Record each member's arithmetic, and repeat its work with it (chosen) | Exact. Needs a CPU that has every server's features. |

**Record.** Each proposal names its member's kernel features, NumPy features, OpenBLAS core and software versions. The ledger stores each
distinct value once, and one list of indexes for each change. A uniform pool has one entry, whatever its membership.

**Repetition.** The libraries select their instructions when they are loaded, so each other arithmetic gets a child process with its own
engine. All engines apply the same updates, which is exact on every CPU. If the machine cannot run an arithmetic, or has other
software versions, it substitutes the closest one. Equal bits still pass, and the first difference is `unverified`.

**Tests.** A pool of SSE2, AVX2 and AVX-512 servers passes, across a crash. With an AVX2 and an AVX-512 server, deep mode names the one
lost or doubled gradient. An SSE2 server's rehearsal steps are generated again bit for bit. All levels ran on one Zen 5 CPU.

In one run the lost gradient was the only one of its round. Deep mode found the violation, but did not name the step or continue, because its
diagnosis skipped a round without gradients. It now repeats that case too.
