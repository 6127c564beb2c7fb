# A simulated recovery passed by its seed

**Found by.** `test_snapshot_of_a_stopped_server_suffices_to_recover_the_metadata[8]`, when another change shifted its random numbers.

**Symptom.** "P4: torn checkpoint" for 10 of 200 other seeds with 8 servers, and for none with 4.

**Cause.** The check was wrong. The second zone commits an empty round after the first has stopped. The test then loses that zone's four disks and etcd,
and recovers with `--allow-possible-loss`. No surviving byte shows the empty round, so the pool uses its version number again. The check compared
an earlier read of that version with the new round, and failed if that round had steps. No step was lost, and every read was whole.

**Fix.** The test requires an unchanged step count, and that each read of a lost version equals the recovered one. The manual states the reuse.

**Test.** The same test, with two of the failing seeds. All 400 runs pass.

**Cost.** None.
