# `many_refusals` outlasts the refusals (no bug)

**Found by.** A lead from an independent, model-labelled test of the status.

**Result.** The warning covers the documented "recent" window, which is a minute with the default settings. After one burst of refusals and no
acks, it lasted 50 to 60 s. We found no way to extend that. A shorter window would miss an overload, whose retry-afters reach 56 s.

**Test.** `test_many_refusals_ends_once_the_refusals_are_not_recent`.
