# A renewal discarded the secret of a granted enrollment

**Symptom.** An operator reset an Android device. It enrolled again, and was killed before the response. If the application then called `renewCredential` first,
the device got `device_id_in_use` until a second reset.

**Cause.** The library generated a new secret whenever the kind of request changed, and the pool had granted the id to the old one.

**Fix.** It keeps an unfinished request's secret for either kind, as the Python client does. That costs nothing.

**Test.** The end of `test_enrollment_renewal_and_reset_keep_the_front`.
