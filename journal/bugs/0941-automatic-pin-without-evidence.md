# The automatic pin advanced without evidence, or stopped with the clock

**Found by** a model-labelled reading of the code.

| Symptom | Cause | Fix |
|---|---|---|
| A diverged candidate could replace the pin after a restart. | `divergence` needs the loss curve, which a new process reads from the step history. A status omits the points that time out, and the pin took the absent warning for a good model. | The pin keeps its candidate and waits for the next poll, until the curve has both ends. If steps are lost for good, the last point suffices. |
| The pin stopped after the server's clock was set back. | The candidate's age was negative until the clock reached its old time. | A candidate from the future starts its interval again. |

**Tests.** `test_pin_waits_for_the_losses_that_would_show_a_divergence`, `test_candidate_from_a_clock_that_was_ahead_does_not_stop_the_pin`.

**Cost.** A slow read of the history delays the pin by a poll, which is an hour by default.
