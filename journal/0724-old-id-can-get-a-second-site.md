# An id from release 0.3.0 can get a second site (open)

**Found by.** Our own review of the fix in 0712.

**Symptom.** `enroll` gives such an id another known site if its credential is not in the output directory. Either credential then escapes
the pause of the other's site.

**Cause.** Release 0.3.0 recorded the set of sites, but not the site of each id.

**Why it is open.** `enroll` cannot distinguish a move from the reissue of a lost credential. Refusing both would cost such a device its
id, and so its trained front. The enrolments `a` north, `b` south and `a` south, `b` north leave equal job directories under 0.3.0, and the
same command is a move after the first and a reissue after the second.

The pool cannot decide it either. Its ledger has only a sample of each site's devices, and step records have no site. If it stored each device's
latest site, a device that never shows its new credential would still send the same requests as one that has not moved.

**Test.** `test_id_without_a_recorded_site_cannot_move_to_another_known_site`, expected to fail.
