# A member with wrong weights rejected valid uploads

**Found by** an independent, model-labelled test of the contracts with outside parts.

**Symptom.** One huge weight made a member answer hundreds of valid uploads with `invalid_payload`, and 31 of 90 devices exited.

**Cause.** A non-finite result was blamed on the upload at once, and aborted the round before the digests were compared. Comparing them first
would not suffice: a digest comes from the hashes of each tile's last write, so it misses a bit that flips afterwards.

**Fix.** The member holds those steps. In the next epoch it hashes its tiles again, and takes no step in the first round. A changed or
different digest makes it copy the state. If the round commits, it computes the held steps again on newly packed weights, and rejects only those that
are non-finite again.

**Tests.** `test_member_with_a_huge_weight_rejects_no_upload`, `test_upload_that_is_non_finite_on_confirmed_weights_is_rejected`, and
`tests/replication/rounds/test_non_finite_steps.py` for the real engine.

**Cost.** An upload that is really non-finite aborts two rounds instead of one. No upload that passes validation is known to be
([0119](../0119-gradient-clipping.md)), so the abort itself stays.
