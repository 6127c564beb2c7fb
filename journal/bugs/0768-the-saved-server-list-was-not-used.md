# The saved server list was not used

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** With a damaged or a given bundle, a device retried only its dead URL. A damaged URL in `job.json` ended every start.

**Cause.** The list was loaded and saved only together with an intact, downloaded bundle.

**Fix.** It is always saved and loaded, and ignored if it is invalid.

**Test.** `tests/device/test_idle.py`: the last two tests.

**Cost.** None.
