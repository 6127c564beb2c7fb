# Reusing bundle files by their hash

**Problem.** A device kept each job's bundle in that job's directory, and downloaded all of it for a successor job. Two runs of `prepare` on one model differ only in `bundle.json`, so
60,000 devices with Pythia-1.4b's front would download 37 TB that they already have.

**Decision.** Before a download, the device looks for the listed size and SHA-256 in its other bundles and in a preinstalled one. It hard-links a match, or copies it where that is
impossible. The protocol already lists the hashes, so servers are unchanged.

| Option | Outcome |
|---|---|
| A directory of files named by their hash | It needs a migration for existing bundles, and a collector, because deleting an old `job-ID/` would no longer free its files. Not built. |
| URLs by hash | They only help a shared cache, and no cache can read the pool's TLS. Not built. |
| Search the existing bundles (chosen) | Works for the bundles of every release, and the file system counts the references. |
| Also link a preinstalled file | Its owner may overwrite it in place, so it is copied. |

**Cost.** One hash of each candidate of the right size. Damage to a linked file affects both jobs, and each repairs its own by a download.

**Tests.** `tests/device/test_download.py`. With a prepared successor, the device downloads 1 file instead of 5.
