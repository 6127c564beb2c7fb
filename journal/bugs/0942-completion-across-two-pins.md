# A completion mixed two pins

**Found by** a model-labelled reading of the code, and reproduced on a server process.

**Symptom.** If the pin was set, replaced or cleared during a completion, its first tokens came from one model and the rest from another. It reported only the second.

**Cause.** Each token is one request, and a response did not say whether its version was a pin's or the latest, which changes with every round.

**Fix.** A prediction has `is_pinned`, and the device starts again from the prompt when the pin changes, also across a retry. A pin of the other kind of weights has another version too, since each pin is a commit. Without a pin, each token still uses the latest version.

**Test.** `test_completion_starts_again_when_the_pin_changes`. **Cost.** One more field in the response, which older devices ignore.
