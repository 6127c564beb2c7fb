# `export --pinned` did not check its download

**Found by** a model-labelled reading of the code, and reproduced by overwriting a server's copy during an export.

**Symptom.** If the server's copy was damaged while it was sent, the export succeeded with other weights. If the pin was replaced just before the download,
the export had the new version with the old pin's kind of weights.

**Cause.** A server verifies its file only before the first byte. `backup` compares its download with the pin's SHA-256, but `export` did not.

**Fix.** It now does, and downloads up to three times. Each request makes the server verify and repair its copy.

**Test.** `test_export_matches_the_pin_after_a_fault_during_its_download`. **Cost.** One more read of the file.
