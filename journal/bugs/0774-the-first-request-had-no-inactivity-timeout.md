# The first request had no inactivity timeout

**Found by.** An independent, model-labelled reading of the journal and the code.

**Symptom.** A device left a silent server after 5 s instead of 1 s, if it had no grant yet.

**Cause.** The timeout came from the grant.

**Fix.** Before the first grant it is 1 s, and doubles with each expiry, if the device knows another server.

**Test.** `tests/device/test_waits.py`: `test_first_request_leaves_a_silent_server`.
`test_redirected_upload_gets_its_whole_timeout_on_the_new_connection` required the long timeout of every request, and now requires it of the upload.

**Cost.** A server that takes over 1 s for a first handshake is left for another.
