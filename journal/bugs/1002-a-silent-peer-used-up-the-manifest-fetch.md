# A silent peer used up the timeout for a manifest

**Found by.** A model-labelled reading of the code, and reproduced in the simulation.

**Symptom.** A stopping server wrote the last version without its manifest, although a peer had it. `recover-metadata` could not use that copy.

**Cause.** It asked its peers in turn, with one timeout for all of them.

**Fix.** It asks all at once, and takes the first manifest with the right hash.

**Test.** `test_stopping_server_gets_the_manifest_although_a_peer_does_not_answer` in `tests/simulation/test_planned_stops.py`.

**Cost.** One small request to each peer, before a write from memory by a server that lacks the manifest.
