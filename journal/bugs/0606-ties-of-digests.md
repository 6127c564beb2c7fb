# A tie of digests could spread the wrong weights

**Found by** an independent, model-labelled test of the contracts with outside parts.

**Symptom.** With two members, one of which had a wrong tile, the pool could keep that tile. `verify --deep` reported a violation of P1.

**Cause.** On a tie both members discarded their state. The healthy one could then copy the tile from the other's memory or newest snapshot.
Also, if only one member owned tiles and had steps, only it sent a digest, and the other always gave way.

**Fix.** The last manifest holds the digest of the version before it. After a tie, each member replays its own log to that version, compares that
digest, and adds the last round. One that fails waits for a peer that has succeeded, and copies its state. At least two members send
digests, and the most frequent digest wins even without a majority.

**Test.** `test_committed_data_decides_a_tie_of_digests`; 2 of its 16 cases failed before.

**Cost.** After a tie, each member reads its log once. Not measured.
