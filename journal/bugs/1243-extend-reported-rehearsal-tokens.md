# `extend` showed a total that includes rehearsal beside the budget

**Found by.** A model-labelled review of the code.

**Symptom.** The message put the budget beside all trained tokens, although generated ones do not spend it. The pool's own accounting was right.

**Cause.** The command's reply has only the total.

**Fix.** The message names the budget, and refers to `status` for the spent part.

**Test.** `test_job_ends_at_its_budget_and_continues_when_extended`.

**Cost.** None.

**No bug.** The same review noted that a limit of 0 on `(rehearsal)` deletes the frozen copies. [0228](../0228-which-sites-are-rehearsed.md) chose that, so that they stop using
memory and cores. A small limit keeps them, which the manual now says.
