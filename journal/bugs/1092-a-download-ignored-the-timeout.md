# A download ignored the timeout

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** On a slow link, `synchronize(timeout_seconds=2)` and `complete` took 21 s. Conversely, once a download had taken 60 s, one failed request
ended a call without a timeout argument.

**Cause.** The deadline was compared only after a failed attempt, and one attempt covers the bundle, the history and every token.

**Fix.** A given timeout is also checked within a bundle's range, and after each history page and token. The next call resumes the download. `run_step`
and `stop` now interrupt a download of the history too. The default cannot be a limit of the whole call, since a bundle of 1 GB may need more than 60 s.
It restarts after each attempt that made progress.

**Test.** `test_timeout_ends_a_completion_that_makes_progress` and the three after it, in `tests/device/test_waits.py`.

**Cost.** A program that passes a timeout shorter than its download now gets an error. A replay, which is not a wait, still runs to its end.
