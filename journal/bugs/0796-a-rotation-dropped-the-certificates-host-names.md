# A rotation dropped the certificate's host names

**Found by.** An independent, model-labelled test of the operator's tools.

**Symptom.** After the documented `rotate-certificate`, the names from an earlier `--host` were gone, which browsers refuse.

**Cause.** The default was no further name.

**Fix.** Without `--host`, the current names stay.

**Test.** `test_rotation_keeps_the_host_names_unless_others_are_given`.

**Cost.** None.
