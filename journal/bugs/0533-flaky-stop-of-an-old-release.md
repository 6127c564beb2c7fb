# 0.2.0's stop made the upgrade tests flaky

**Found.** A test run in which a server of 0.2.0 exited without saving its optimizer state.

**Cause.** The race of [0510](0510-optimizer-state-in-an-upgrade.md): that release may wait 12.6 s before it saves, but exits after 10 s.

**Fix.** The tests prepare their 0.2.0 job with settings that make these times 18 s and 30 s. Their assertions are unchanged.

**Test.** Every 0.2.0 case in `tests/upgrade`. The case with SIGKILL still covers missing state.

`tests/upgrade/test_default_timeouts.py` keeps that release's defaults. Whichever way the race ends, the manual's procedure must give the
optimizer state of the backup, bit for bit. A second case forces the loss.

**Cost.** None.
