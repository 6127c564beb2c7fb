# The Android client's resident memory

**Problem.** With Pythia-1.4b's front and a full store of notes, the library exceeded 1.2 GB ([1748](1748-android-and-enrollment-checks.md)).
