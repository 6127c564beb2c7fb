# A check of the durability policy and the stored note keys

An independent, model-labelled test of [1310](1310-one-stored-durability-policy.md), [1311](bugs/1311-removal-while-steps-are-missing.md),
[1330](1330-note-keys-in-the-step-history.md) and [1331](bugs/1331-steps-of-another-history-were-served.md).

**What held.**

| Test | Result |
|---|---|
| 600 new fault schedules, seeds 5000 to 5599, before the fixes below | All passed: 200,556 steps in 3,444 epochs |
| 80 random sequences of kills, stops, zone losses and partitions, with 129 policy changes, 149 shrinks and 25 recoveries | No commit below the policy, which only an operator lowered. Every pool resumed by itself. |
| 160 power losses of a whole pool, in which each disk kept only one of its two unsynced history files | No step or key was lost. |
| A real pool of five in three zones, with segments of 8 steps and up to the maximum of 256 keys a step: a power loss, one disk's key files deleted and another's overwritten, four disks replaced in turn, a backup and a restore | Every server returned every key. The restored pool kept its policy, refused steps and a pin with one zone, and resumed with a second. |
| Real pools of three of 0.1.0 and 0.3.1, upgraded | They continued with two servers. |

**What broke.** No acked step was lost, but three paths accepted fewer copies than they should have:
[1471](bugs/1471-an-upgraded-small-pool-kept-two-copies.md), [1472](bugs/1472-recover-metadata-lowered-the-policy.md) and
[1473](bugs/1473-check-removal-ignored-the-policy.md). The upgrade could destroy a disk's identity file
([1474](bugs/1474-the-upgrade-could-destroy-the-identity-file.md)).

**Changed tests.** The deleted tests of zone stops asserted the deleted inference; `test_policy.py` covers their losses, for failures too. The abort test of
`test_overlap.py` now permits a refusal only for a ticket that is stale at the last version that the test allows, which P5 requires.
Five tests had given `min_copies=2` to their pools of five or more, which used to need three copies; they have the default again. With two copies, one of
them showed that two members continue while three restarted servers, which cannot reach one of the two, stay outside. The schedules of a single server with an
abandoned history reported a violation, because the simulation did not roll its own copy count back with the store. One test of a restore still started
two servers for a policy of three.

**Left as it is.**

- A pool of two zones now pauses after a failure of one, also after an upgrade. One stored count cannot keep both old behaviours, and this is the safe one.
- `--single-server` lowers the policy of a new or restored pool without a `shrink`. It is an explicit option, and the policy rises again with each joiner.
- If the round that a restart commits lacks copies, a pool below its policy also refuses reads until it resumes.
- `derive_policy` stays in `formats`, because the record calls it and `migrations` imports the record.
- A search for unused names and repeated code in `replication` found nothing further to delete.
