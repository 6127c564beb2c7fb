# A server served its own damaged bundle

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** With one flipped bit on one of three servers, its devices trained a wrong front. `export` wrote a wrong model from a damaged job
directory. A device exited if one server sent a file that lacked its checksum.

**Cause.** A server announced the checksums of whatever its disk held. Nothing computed `base_digest` again, and no checksum covered the graphs, the
positions or the back.

**Fix.** `prepare` writes `checksums.json`. `serve`, `doctor` and `export` verify it and `base_digest`. A device tries every server before it gives up
on a file. A job from an earlier release has no `checksums.json`; see [0857](0857-graph-of-an-earlier-job.md).

**Test.** `tests/cli/test_damaged_job.py`, and `test_device_downloads_from_another_server_if_one_sends_a_damaged_file`.

**Cost.** Those commands read the job's files once more.
