# An old credential escaped a site's pause

**Found by.** A model-labelled review of the journal, with a reproduction.

**Symptom.** A device that was enrolled again at another site trained through that site's pause with its first credential.

**Cause.** A token names its site and never expires, and `enroll` did not record which site an id had.

**Fix.** `enrolled.json` records each id's site, and `enroll` refuses another. For an id from an earlier release it uses the credential in
the output directory. The pool cannot do this, because enrolment needs no pool and the new credential may
never be used.

**Test.** `test_device_keeps_the_site_of_its_first_credential`.

**Cost.** A device that moves needs a new id, and so starts with the base front. Two credentials that an earlier release issued for one id
stay valid until that id is revoked. [0724](0724-old-id-can-get-a-second-site.md) covers an earlier release's id whose credential is not in the output directory.
