# Leads on pins and teachers that did not reproduce

All are from a model-labelled reading of the code.

| Lead | Result |
|---|---|
| A truncated or deleted teacher file ends the server, or rehearsal. | On a server process, a truncation, a deletion and the removal of the directory each led to a new teacher, and the server kept running. The new one is the current average, which knows the absent site less well. |
| Predictions use a damaged pin. | Each tensor is checked when it is read. `test_predictions_never_use_a_damaged_pin` covers zeros and a truncation. |
| A restarted or recovered server pins an older candidate, or one of an abandoned history. | A candidate needs the current timeline and a version above the pin's. This was checked by reading and by the existing tests, not on a recovered pool. The reading found [0941](0941-automatic-pin-without-evidence.md). |
