# An id from release 0.3.0 could get a second site

**Found by.** Our own review of the fix in 0712.

**Symptom.** `enroll` gave such an id another known site if its credential was not in the output directory. Either credential then escaped
the pause of the other's site.

**Cause.** Release 0.3.0 recorded the set of sites, but not the site of each id. `enroll` took the missing evidence for a match.

**Fix.** It refuses unless the old credential is in the output directory ([1136](1136-an-id-of-the-first-release-got-a-second-site.md)). The job directory cannot
distinguish a move from the reissue of a lost credential, so for a reissue the operator passes `--confirm-sites`. The site is then recorded, and the
option cannot change it.

**Rejected.** Deciding in the pool. A device that never shows its new credential sends the same requests as one that has not moved.

**Test.** `test_id_without_a_recorded_site_cannot_move_to_another_known_site` and the test after it, in `tests/operations/test_enrollment.py`.

**Cost.** A script that enrols an earlier release's ids again, into an empty directory, needs that option once.
