# An id of release 0.1.0 got a second site

**Found by.** An independent, model-labelled review of [0724](0724-old-id-can-get-a-second-site.md).

**Symptom.** Release 0.1.0 had enrolled `a` at north, and a later one `b` at south. `enroll` then gave `a` a credential for south without
confirmation, and refused north even with it.

**Cause.** The recorded set of sites was taken as evidence, but it lacks the sites of the ids from 0.1.0. The file does not show which ids those are.

**Fix.** An id without a recorded site always needs its old credential or `--confirm-sites`.

**Test.** `test_sites_of_later_ids_are_no_evidence_for_an_id_of_the_first_release` in `tests/operations/test_enrollment.py`.

**Cost.** The cost of 0724 now also applies to a fleet with one site.
