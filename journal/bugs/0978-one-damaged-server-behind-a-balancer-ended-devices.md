# One damaged server behind a balancer ended devices

**Found by.** An independent, model-labelled test of the clients.

**Symptom.** With a flipped bit in one of three servers' bundles, up to 7 of 9 new devices exited after one download.

**Cause.** A device gave up once every URL had sent a damaged file, and a balancer has one URL.

**Fix.** From then on, it gives up at the tenth damaged download. It varies the number of its requests, so that round robin does not always select the
same server.

**Test.** `test_device_with_one_url_repeats_a_damaged_download`. `test_corrupt_download_is_not_used` now damages ten downloads instead of one, with
the same assertions. In the original case behind nginx, 9 of 9 devices train.

**Cost.** If every server's file is damaged, a device downloads it nine more times before it exits.
