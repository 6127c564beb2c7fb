# `fleet --first-device` was ignored with `--notes`

**Found by.** An independent, model-labelled test of the pool.

**Symptom.** Two fleets with `--notes notes.txt`, and `--first-device` 0 and 100, used the same device ids. The second restored the first one's acks.

**Cause.** The ids generated for notes without a `device_id` always started at 0.

**Fix.** They start at `--first-device`. Ids from the file are kept.

**Test.** `test_ids_for_notes_without_a_device_id_start_at_first_device_index` in `tests/emulation/fleet/test_planning.py`.

**Cost.** A fleet that repeats an earlier run with both options gets other device ids.
