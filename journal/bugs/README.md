# Bugs

Each entry records one bug: its symptom, its cause, the options that were tried and the cost of the fix. Entries are not updated, so "open" means
open when the entry was written. This index marks those that a later entry closed or replaced.
[Known issues](../../docs/known-issues.md) lists the current ones, and the [journal](../README.md) has the design decisions.

## Histories and recovery

- [0500 Telling the histories of a job apart](0500-telling-histories-apart.md)
- [0501 A flipped bit of the pool's record](0501-checksum-of-the-record.md)
- [0502 A restore of etcd within one epoch](0502-restore-within-one-epoch.md)
- [0503 A lost commit that held only a command](0503-lost-revocation.md)
- [0504 Reports of an earlier recovery](0504-outdated-reports.md)
- [0505 A server of the pool before a restore or a recovery](0505-retiring-the-previous-pool.md)
- [0506 An unacked round in the step history](0506-unacked-round-in-the-history.md)
- [0507 The fixed settings after a recovery](0507-fixed-settings-after-a-recovery.md)
- [0508 A ticket from before the stop, after the later disks are back](0508-tickets-after-the-remedy.md)
- [0509 `check-removal` approved the last copies](0509-removal-without-evidence.md)
- [0510 Optimizer state in the upgrade from 0.2.0](0510-optimizer-state-in-an-upgrade.md)
- [0511 A second pool of one job](0511-a-second-pool.md)
- [0512 A paused server held the metadata file's lock](0512-paused-holder-of-the-metadata-lock.md)
- [0513 `inspect-log` reported another job's disk](0513-job-of-a-disk.md)
- [0514 A running server of a lost history supplied its state](0514-data-from-another-history.md)
- [0515 A restart from snapshots alone](0515-restart-from-snapshots-alone.md)
- [0516 A damaged job directory entered backups](0516-damaged-job-in-a-backup.md)
- [0517 A server of the replaced job](0517-retiring-the-predecessor.md)
- [0518 Repeating a restore](0518-repeating-a-restore.md)
- [0519 `create-pool` with a silent first etcd member](0519-create-pool-and-a-silent-etcd-member.md)
- [0520 `serve` crashed with msgspec 0.20](0520-msgspec-lower-bound.md)
- [0521 A duplicate took the member id of a slow server](0521-member-id-of-a-slow-server.md)
- [0522 A ticket from before a restore with 0.2.0](0522-tickets-from-before-an-old-restore.md)
- [0523 Contradictions of the manual](0523-contradictions-of-the-manual.md)
- [0524 A recovery ignored the fence](0524-recovery-behind-a-fence.md)
- [0525 An emptied disk blocked the recovery](0525-start-id-of-an-emptied-disk.md)
- [0526 An upgrade counted as an operator's choice](0526-upgrade-hid-lost-commits.md)
- [0527 Two recoveries reported a loss where there was none](0527-recoveries-that-lose-nothing.md)
- [0528 A server without etcd never stopped](0528-planned-stop-without-etcd.md)
- [0529 The upgrade's timeline hid a rollback](0529-timeline-of-an-upgrade.md)
- [0530 An abandoned successor retired the live pool](0530-abandoned-successor.md)
- [0531 The remedy with disks that are not the latest](0531-later-but-not-latest-disks.md)
- [0532 `export` read an abandoned pool](0532-export-of-an-abandoned-pool.md)
- [0533 0.2.0's stop made the upgrade tests flaky](0533-flaky-stop-of-an-old-release.md)
- [0534 A remedy behind the ticket of the stop](0534-remedy-behind-the-ticket.md)
- [0535 A second recovery dropped the ticket limit](0535-ticket-limit-in-a-second-recovery.md)
- [0536 A successor that was abandoned before the upgrade](0536-successor-abandoned-before-the-upgrade.md)
- [0537 Two upgrades started the same timeline](0537-timeline-of-a-second-upgrade.md)
- [0538 A stop kept only its first ticket](0538-a-stop-keeps-only-its-first-ticket.md)
- [0850 A return from a successor job left two pools](0850-return-from-a-successor.md)
- [0851 A replaced pool was recovered beside the current one](0851-recovery-beside-a-restored-pool.md)
- [0852 An early `confirm-access` got a false conflict](0852-early-confirmation.md)
- [0853 A ticket of a test restore stops the original pool](0853-ticket-of-a-test-restore.md)
- [0854 A server without etcd got no manifest](0854-manifest-without-etcd.md)
- [0855 Equal ledgers were encoded differently](0855-order-of-command-versions.md)
- [0856 `verify` exited with 1 on a history gap](0856-verify-with-a-history-gap.md)
- [0857 A damaged graph or export file of an earlier job was used](0857-graph-of-an-earlier-job.md). *Closed by [1395](1395-a-job-without-checksums-was-exported.md).*
- [1000 A pool without a commit could not be recovered](1000-recovery-before-the-first-commit.md)
- [1001 A simulated recovery passed by its seed](1001-a-simulation-passed-by-its-seed.md)
- [1002 A silent peer used up the timeout for a manifest](1002-a-silent-peer-used-up-the-manifest-fetch.md)
- [1003 A committed step was refused as stale](1003-a-committed-step-was-refused.md)
- [1004 A diverged disk was admitted without a comparison](1004-a-diverged-disk-was-admitted-without-a-comparison.md)
- [1005 A backup omitted steps that the pool had](1005-a-backup-omitted-available-steps.md)
- [1006 A restored pool has its own size](1006-a-restored-pool-has-its-own-size.md)
- [1007 A replaced directory brought step records of another history](1007-a-replaced-directory-kept-other-step-records.md)
- [1008 `check-removal` counted the copies of silent servers](1008-removal-counted-silent-servers.md)
- [1009 A repeated recovery forgot the history that it had given up](1009-an-interrupted-recovery-forgot-its-loss.md)
- [1010 A server's own snapshot made its report outdated](1010-a-servers-own-snapshot-outdated-its-report.md)
- [1011 A recovery ended the pause of the remaining zone](1011-a-recovery-ended-the-pause-of-one-zone.md). *Superseded by [1310](../1310-one-stored-durability-policy.md).*
- [1012 An unconfirmed successor kept the first job from being retired](1012-an-unconfirmed-successor-broke-the-retirement.md)
- [1013 A changed default stopped an upgrade](1013-a-changed-default-stopped-an-upgrade.md)
- [1014 A successor lost an `extend` that followed the pin](1014-a-successor-lost-a-later-extension.md)
- [1015 `check-removal` after a start without the disk](1015-removal-after-a-start-without-the-disk.md). *Closed by [1311](1311-removal-while-steps-are-missing.md).*
- [1016 A stop after a restore with 0.1.0](1016-a-stop-after-a-restore-with-the-first-release.md)
- [1017 A second recovery dropped a pending suspension](1017-a-second-recovery-dropped-a-suspension.md)
- [1120 Damaged secrets entered backups](1120-damaged-secrets.md)
- [1121 A successor job without `access.json` served revoked devices](1121-missing-inherited-revocations.md)
- [1130 A second pool beside a restored one](1130-a-second-pool-beside-a-restored-one.md)
- [1220 A damaged record under another prefix was ignored](1220-a-damaged-record-under-another-prefix.md)
- [1221 Two upgraded servers beside an old pool (not reproduced)](1221-two-upgraded-servers-beside-an-old-pool.md)
- [1222 The operator's tools trusted a damaged `job.toml`](1222-tools-trusted-a-damaged-job-toml.md)
- [1223 Missing files and position weights of an earlier job went unnoticed](1223-missing-files-of-an-earlier-job.md)
- [1224 A job and its successor of 0.3.0 do not both survive an erased etcd (open)](1224-two-fleets-after-an-erased-etcd.md)
- [1225 A flipped bit in the saved access rules drops a revocation (open)](1225-damaged-access-rules.md). *Closed by [1362](1362-damaged-access-rules.md).*
- [1226 Deep mode passes P4 without recomputing a checkpoint (open)](1226-deep-mode-passes-unchecked-checkpoints.md). *Closed by [1394](1394-deep-mode-passed-unchecked-checkpoints.md).*
- [1331 Steps of another history were served](1331-steps-of-another-history-were-served.md)
- [1360 A failover committed a command in an abandoned pool](1360-a-failover-committed-a-command-in-an-abandoned-pool.md)
- [1361 A forgotten server answered reads](1361-a-forgotten-server-answered-reads.md)
- [1407 A finished demo of 0.2.0 did not resume](1407-a-finished-demo-of-0-2-0-did-not-resume.md)
- [1362 A flipped bit in the saved access rules dropped a revocation](1362-damaged-access-rules.md)
- [1363 A job without a record hid its successors](1363-a-lost-record-hid-a-successor.md)
- [1364 A copy of the job created a second pool](1364-a-copy-of-the-job-created-a-second-pool.md)
- [1487 The test of a backup blocked revocations](1487-the-test-of-a-backup-blocked-revocations.md)
- [1488 `doctor` failed on a new job](1488-doctor-failed-on-a-new-job.md)
- [1601 A server without a quorum answered reads](1601-old-heartbeats-counted-as-a-read-quorum.md)
- [1750 A restore hid a token's later devices](1750-a-restore-hid-a-tokens-later-devices.md)

## Copies, disks and pins

- [0550 An idle pool ignored failed disks](0550-idle-pool-ignores-failed-disks.md)
- [0551 Failed disks counted as copies](0551-failed-disks-count-as-copies.md)
- [0552 Another member's log counted as a copy](0552-copied-data-directory.md)
- [0553 A disk that returned empty counted as a copy](0553-emptied-disk-rejoins.md)
- [0554 An unreadable block was not treated as damage](0554-unreadable-sector.md)
- [0555 The history's scrub read the page cache](0555-history-scrub-reads-page-cache.md)
- [0556 A zero-filled tail was taken for later steps](0556-padded-history-file.md)
- [0557 A hung disk kept its share of the history](0557-hung-disk-keeps-its-history-share.md)
- [0558 A staggered stop moved all copies into one zone](0558-planned-stop-reduces-copies.md)
- [0559 The write from memory was late with a large model](0559-late-write-from-memory.md)
- [0560 A survivor that was behind wrote nothing](0560-survivor-one-round-behind.md)
- [0561 The write of the last copy filled the disks](0561-last-copy-fills-the-disks.md)
- [0562 Log entries were deleted before a snapshot's digest was checked](0562-deletion-before-the-digest-check.md)
- [0563 A large model's snapshots stop commits (open)](0563-snapshot-stalls-of-a-large-model.md)
- [0564 A full disk never deleted its redundant segments](0564-full-disk-keeps-redundant-segments.md)
- [0565 The handover gave up while the others were copying](0565-handover-gave-up-while-copying.md)
- [0566 A planned stop could wait without limit](0566-planned-stop-without-limit.md)
- [0567 Stopping servers counted each other's pinned checkpoint](0567-stopping-servers-count-each-others-pin.md)
- [0568 The automatic pin moved backward](0568-automatic-pin-moves-backward.md). *Superseded by [1380](../1380-generations-of-checkpoints.md).*
- [0569 A candidate from the time of a warning replaced the good pin](0569-candidate-saved-during-a-warning.md). *Superseded by [1380](../1380-generations-of-checkpoints.md).*
- [0570 The automatic pin depended on the warnings alone (partly open)](0570-automatic-pin-and-wrong-warnings.md). *Superseded by [1380](../1380-generations-of-checkpoints.md).*
- [0571 Predictions used a corrupt pin](0571-predictions-keep-corrupt-pin.md)
- [0572 A torn pin ended the server with SIGBUS](0572-truncated-pin-kills-server.md)
- [0573 The pin was never copied into a deleted directory](0573-deleted-checkpoint-directory.md)
- [0574 A pin could take the log's space](0574-pin-takes-the-space-of-the-log.md)
- [0575 A long prediction could stop commits](0575-long-prompt-holds-a-version.md)
- [0576 A log exceeded its bound by one round](0576-log-exceeds-its-bound.md)
- [0577 Read-only disks withheld their history](0577-read-only-disks-withhold-history.md)
- [0578 The pin's space check kept a replaced zone out](0578-pin-space-blocks-replaced-zone.md). *Superseded by [1486](1486-a-checkpoint-without-space-stopped-training.md).*
- [1486 A checkpoint without disk space stopped training](1486-a-checkpoint-without-space-stopped-training.md)
- [0579 A server deleted the pin in another pool's directory](0579-foreign-directory-loses-pin.md)
- [0580 Exchanged directories waited for each other's lock](0580-exchanged-directories-deadlock.md)
- [0581 A recovery could not use the snapshot of a planned stop](0581-recovery-ignores-stop-snapshot.md)
- [0582 A frozen disk blocks a server's exit (partly open)](0582-frozen-disk-blocks-the-exit.md)
- [0583 Each commit restarts the log scrub](0583-commit-restarts-the-log-scrub.md)
- [0584 Rewriting a snapshot changes its hard link](0584-snapshot-rewrite-changes-its-hard-link.md)
- [0585 Files copied into a running server's directory can be overwritten](0585-copied-files-are-overwritten.md)
- [0586 Three writers ignore a replaced data directory](0586-writers-ignore-a-replaced-directory.md)
- [0587 A disk fault during its start ends a server](0587-disk-fault-during-the-start.md)
- [0880 A version written from memory had no manifest](0880-version-from-memory-lacks-its-manifest.md)
- [0881 A zone that stopped first left the later steps in one zone](0881-stopped-zone-leaves-one-zone.md). *Superseded by [1310](../1310-one-stored-durability-policy.md).*
- [0882 A server with a replaced disk served before it had copied](0882-replaced-disk-serves-before-copying.md)
- [1030 An epoch's first commit counted a snapshot that it made obsolete](1030-first-commit-counts-an-obsolete-snapshot.md)
- [1031 A pin could commit with all copies in one zone](1031-pin-in-one-zone.md)
- [1032 A planned stop timed out with a last copy](1032-stop-timeout-with-a-last-copy.md)
- [1033 A planned stop discarded the last copy in memory](1033-stop-discards-the-last-copy-in-memory.md)
- [1034 An empty round cancelled the write before an exit](1034-empty-round-cancels-the-write-of-a-stop.md)
- [1035 A zone acked alone if a planned stop had left it below the minimum](1035-stopped-zone-below-the-minimum.md). *Superseded by [1310](../1310-one-stored-durability-policy.md).*
- [1036 Replacing a running server's disk could crash it](1036-disk-replacement-crashes-the-server.md)
- [1037 A frozen disk blocked a server's start](1037-frozen-disk-blocks-the-start.md)
- [1038 Planned stops leave a small pool with two copies (open)](1038-small-pools-ack-with-two-copies.md). *Closed by [1310](../1310-one-stored-durability-policy.md).*
- [1039 A server that missed an empty round could not save the model](1039-empty-round-strands-the-last-copy.md)
- [1040 A new disk could not take the last copy without etcd](1040-new-disk-needs-the-store.md)
- [1094 A hung write outlasted the replacement of its disk](1094-a-hung-write-outlasted-its-disk.md)
- [1138 A peer's empty copy of the pin was not repaired](1138-an-empty-copy-of-the-pin-was-not-repaired.md)
- [1246 Commands that were queued at the stop of a zone left it without a copy](1246-queued-commands-outdated-a-stopped-zone.md). *Superseded by [1310](../1310-one-stored-durability-policy.md).*
- [1248 A brief fault during the stop of a zone left that zone without a copy](1248-fault-during-a-zone-stop-left-no-copy.md). *Superseded by [1310](../1310-one-stored-durability-policy.md).*
- [1249 After a pause of etcd, the stop of a zone counted as a failure](1249-zone-stop-counted-as-a-failure.md). *Superseded by [1310](../1310-one-stored-durability-policy.md).*
- [1250 Nobody recorded the stop of a zone if the other one crashed meanwhile (partly open)](1250-zone-stop-during-a-power-loss.md). *Superseded by [1310](../1310-one-stored-durability-policy.md).*
- [1251 Servers deleted their outdated logs although the last version had no copy](1251-outdated-logs-deleted-without-a-copy.md)
- [1252 A retried pin reported success without checking its copies](1252-retried-pin-without-copies.md)
- [1253 A stop of all servers with a short skew counts as a zone's stop (open)](1253-a-skewed-stop-counts-as-a-zone-stop.md). *Superseded by [1310](../1310-one-stored-durability-policy.md).*
- [1311 `check-removal` passed while steps were missing](1311-removal-while-steps-are-missing.md)
- [1457 A damaged optimizer state of 0.2.0 counted as never stored](1457-a-damaged-optimizer-state-counted-as-never-stored.md)
- [1471 An upgraded small pool kept two copies when it grew](1471-an-upgraded-small-pool-kept-two-copies.md)
- [1472 `recover-metadata` lowered the policy](1472-recover-metadata-lowered-the-policy.md)
- [1473 `check-removal` ignored the stored policy](1473-check-removal-ignored-the-policy.md)
- [1474 The upgrade could destroy the identity file](1474-the-upgrade-could-destroy-the-identity-file.md)
- [1642 A round that opens after most of a zone has stopped](1642-a-round-without-its-stopped-zone.md)

## Membership and monitoring

- [0600 One server's invalid host name ended every other server](0600-invalid-values-from-peers.md)
- [0601 `--peer-listen [::]` refused IPv4](0601-dual-stack-peer-port.md)
- [0602 A member that sent heartbeats but could not work stopped the pool](0602-members-that-block-the-rounds.md)
- [0603 One long step evicted healthy servers in turn](0603-long-steps-are-not-lag.md)
- [0604 Rolling changes of `[pool]` settings evicted servers](0604-rolling-changes-of-timeouts.md)
- [0605 A member with wrong weights rejected valid uploads](0605-no-verdict-from-unconfirmed-weights.md)
- [0606 A tie of digests could spread the wrong weights](0606-ties-of-digests.md)
- [0607 A slow server of another CPU type delayed every round](0607-slow-member-with-its-own-arithmetic.md)
- [0608 A replaced process that could not reach etcd kept running](0608-replaced-process-without-etcd.md)
- [0609 Concurrent fetches over a slow link timed out](0609-fetches-over-a-slow-link.md)
- [0610 A uniformly slow pool demoted a healthy member](0610-uniformly-slow-pool.md)
- [0611 A member with a slow uplink kept delaying the pool](0611-slow-uplinks-and-other-leads.md)
- [0620 `stall` was raised for a working pool, and missed real stops](0620-stall-warning.md)
- [0621 A concurrent pin raised `missing_checkpoint`](0621-false-missing-checkpoint.md)
- [0622 The status and the dashboard said false things during outages](0622-status-during-outages.md)
- [0623 The alert rules missed two stops, and disagreed on the copy count](0623-alert-rules.md)
- [0624 The limits of cgroup version 1 were ignored](0624-cgroup-version-1.md)
- [0625 A server that crashed at once left its registration for ever](0625-registration-without-a-record.md)
- [0626 A full table of old outliers hid every later one](0626-full-outlier-table.md)
- [0627 Honest text raised `regression` or `outlying_site`](0627-warnings-on-honest-text.md)
- [0910 Clients without `last_ticket` could share a credential unnoticed](0910-shared-credential-without-last-ticket.md)
- [0911 Over 1% of steps were late after some failures](0911-late-steps-after-a-failure.md)
- [0912 First uploads and rare steps were not paced](0912-first-uploads-were-not-paced.md)
- [0913 One slow server of three delayed every round (partly open)](0913-slow-member-of-three.md)
- [0914 The limit on header memory covered only anonymous connections](0914-headers-of-authenticated-connections.md)
- [1060 Devices that had stopped hid a regression](1060-stopped-devices-hid-a-regression.md)
- [1061 A gap in the step history hid a divergence](1061-a-history-gap-hid-a-divergence.md)
- [1063 A restart hid etcd's NOSPACE alarm](1063-a-restart-hid-the-nospace-alarm.md)
- [1065 `many_refusals` outlasts the refusals (no bug)](1065-many-refusals-outlasts-the-refusals.md)
- [1066 `status` of 0.3.0 cannot read a pool of 0.3.1 (kept)](1066-status-of-0-3-0-cannot-read-null.md)
- [1067 `missing_checkpoint` was false during a restart](1067-false-missing-checkpoint-during-a-restart.md)
- [1122 A partitioned target fired `SplittuneMissingData`](1122-a-partitioned-target-fired-the-missing-data-alert.md)
- [1140 A device with easier notes hid a regression](1140-a-device-with-easier-notes-hid-a-regression.md)
- [1141 A gap before the last point hid the divergence of few devices](1141-a-gap-delayed-the-divergence-of-few-devices.md)
- [1142 An outage prevented the backup of a pool that had lost its pin](1142-an-outage-prevented-a-backup-without-the-pin.md)
- [1240 A member with a hung computation was admitted again at once](1240-hung-member-readmitted-at-once.md)
- [1241 The advised `shrink` was refused while servers were exiting](1241-advised-shrink-was-refused.md). *Superseded by [1310](../1310-one-stored-durability-policy.md).*
- [1242 The quarantine counted rehearsal's keys as devices](1242-quarantine-counted-rehearsal-keys.md)
- [1243 `extend` showed a total that includes rehearsal beside the budget](1243-extend-reported-rehearsal-tokens.md)
- [1244 A pool that a stopped zone had paused fired no critical alert](1244-stopped-zone-raised-no-stall.md). *Superseded by [1310](../1310-one-stored-durability-policy.md).*
- [1245 A brief `low_copy_count` after a disk replacement (no bug)](1245-brief-low-copy-count.md)
- [1247 A server hangs if a thread starts exactly at its memory limit (open)](1247-thread-start-hangs-at-a-memory-limit.md)
- [1405 A restarted server showed old site totals, and stopped servers as unreachable](1405-a-restarted-server-showed-old-site-totals.md)
- [1406 A site's refusals fell after a kill while etcd was down](1406-refusals-fell-after-a-kill-without-etcd.md)
- [1458 A kill at the end of an outage of etcd lost the outage's refusals](1458-refusals-were-lost-at-the-end-of-an-outage.md)
- [1643 A healthy server was demoted, and another evicted](1643-two-false-evictions-and-demotions.md)
- [1863 A server did not reconnect after a partition](1863-a-server-did-not-reconnect-after-a-partition.md)

## Numerics, rehearsal and models

- [0650 An absent site was forgotten whenever rehearsal was off](0650-absent-site-forgotten.md)
- [0651 A damaged base file entered the model](0651-damaged-base-weights.md)
- [0652 The default gradient omitted tokens and logits](0652-sampled-gradients-by-default.md). *Superseded by [1430](../1430-no-setting-gives-wrong-scalars.md).*
- [0653 The default export omitted acked steps](0653-default-export-omitted-acked-steps.md)
- [0654 Scalars with the wrong sign](0654-scalars-with-the-wrong-sign.md). *Partly superseded by [1432](../1432-int16-forward-passes.md) and [1500](../1500-upload-encoding.md).*
- [0655 Accepted settings that did not train](0655-high-momentum-and-other-settings.md)
- [0656 Trimming dropped special tokens](0656-trimming-dropped-special-tokens.md)
- [0657 `compare` reported a gap between unequal token counts](0657-compare-with-unequal-tokens.md)
- [0658 `prepare` failed on a normalized BOS](0658-normalized-bos.md)
- [2100 `prepare` failed with a very long hub timeout](2100-a-long-hub-timeout-overflowed.md)
- [2101 Evaluation was slow beside other processes](2101-evaluation-was-slow-beside-other-processes.md)
- [0659 Untested AMX kernels were on by default](0659-untested-amx-kernels.md). *Superseded by [1430](../1430-no-setting-gives-wrong-scalars.md).*
- [0660 Numerical tests that were loosened](0660-loosened-numerical-tests.md)
- [0661 The kernel cache's checksum, and int32 sums](0661-kernel-cache-and-int32-sums.md)
- [0662 A successor's budget, and the demo's export](0662-successors-budget-and-demo-export.md)
- [0663 Small sites were not rehearsed](0663-small-sites-were-not-rehearsed.md)
- [0940 `export --pinned` did not check its download](0940-export-of-a-damaged-or-replaced-pin.md)
- [0941 The automatic pin advanced without evidence, or stopped with the clock](0941-automatic-pin-without-evidence.md). *Superseded by [1380](../1380-generations-of-checkpoints.md).*
- [0942 A completion mixed two pins](0942-completion-across-two-pins.md)
- [0943 Int8 passes train, although some scalars are far off (open)](0943-training-with-int8-passes.md). *Closed by [1430](../1430-no-setting-gives-wrong-scalars.md).*
- [0944 Leads on pins and teachers that did not reproduce](0944-quality-leads-that-did-not-reproduce.md)
- [1164 A returning server rehearsed for the rounds that it had missed](1164-a-returning-server-rehearsed-for-missed-rounds.md)
- [1392 An export tokenized unlike its source, and did not name it](1392-an-export-tokenized-unlike-its-source.md)
- [1408 Two limits of the audit ignored the momentum's norm](1408-two-limits-of-the-audit-ignored-the-momentums-norm.md)
- [1623 Huge activations of a gated MLP buried its output matrix's gradient in rounding noise](1623-huge-activations-of-a-gated-mlp.md)

## Admission and the front end

- [0700 Final answers from an outdated ledger](0700-final-answers-from-an-outdated-ledger.md)
- [0701 Two slow readers blocked every download](0701-two-slow-readers-block-downloads.md)
- [0702 Long steps overfilled the queue](0702-long-steps-overfill-the-queue.md)
- [0703 A token budget bypassed the queue's limit](0703-token-budget-bypasses-the-queue-limit.md)
- [0704 Steps went unacked without a refusal](0704-unacked-steps-without-a-refusal.md)
- [0705 A repeated `submit` reserved another turn each time](0705-repeated-submit-reserves-more-turns.md)
- [0706 Anonymous headers took gigabytes](0706-anonymous-headers-take-gigabytes.md)
- [0707 A site's limit went to the server that restarted last](0707-site-limit-starves-after-a-restart.md)
- [0708 A burst of scrapes or status requests stopped the rounds](0708-bursts-of-scrapes-stop-rounds.md)
- [0709 Slow downloads exhausted a server's descriptors](0709-slow-downloads-exhaust-descriptors.md)
- [0710 A long list of revocations broke every later command](0710-large-revocation-breaks-commands.md)
- [0711 Forwarded requests queued without a refusal](0711-forwarded-requests-queue-without-refusal.md)
- [0712 An old credential escaped a site's pause](0712-old-credential-escapes-a-site-pause.md)
- [0713 A staleness bound of 0 stopped the pool after an abort](0713-tight-staleness-bound-stops-the-pool.md)
- [0714 Lost acks looked like a shared credential](0714-lost-acks-look-like-a-shared-credential.md)
- [0715 A read error wrote a second response into a download](0715-read-error-inside-a-download.md)
- [0716 A front end that was killed during its start ended the server](0716-front-end-killed-during-its-start.md)
- [0717 Admission tests that passed by their seed](0717-admission-tests-that-passed-by-their-seed.md)
- [0718 Restored checks of the audit](0718-restored-checks-of-the-audit.md)
- [0719 A quarantined device got two steps at a time](0719-quarantine-allows-two-steps.md)
- [0720 Two leads on pacing and fairness](0720-leads-on-pacing-and-fairness.md)
- [0721 The example client hid a shared credential](0721-example-client-hid-a-shared-credential.md)
- [0722 An outage of etcd and half of the servers raised no `stall`](0722-zone-outage-raises-no-stall.md)
- [0723 The status had zeros for unknown figures](0723-status-has-zeros-before-the-record.md)
- [0724 An id from release 0.3.0 could get a second site](0724-old-id-can-get-a-second-site.md)
- [0725 Service was uneven in a deep overload at one URL](0725-uneven-service-in-an-overload-at-one-url.md)
- [1062 A lone device was paced behind a round-robin balancer](1062-a-lone-device-was-paced-behind-a-balancer.md)
- [1064 Anonymous handshakes exceeded the memory estimate](1064-anonymous-handshakes-exceeded-the-memory-estimate.md)
- [1200 Late ClientHellos blocked the front end](1200-late-client-hellos-blocked-the-front-end.md)
- [1201 Slow rounds acked queued steps after their timeout (partly open)](1201-slow-rounds-acked-after-the-timeout.md)
- [1202 A connection burst expels no server (not reproduced)](1202-a-connection-burst-expels-no-server.md)
- [1409 A server that had seen over 100,000 devices was evicted](1409-many-devices-evicted-a-server.md)
- [1683 A server without a measured speed got no steps](1683-a-server-without-a-measured-speed-got-no-steps.md)

## Devices, proxies and tools

- [0750 A damaged bundle changed a running device's front](0750-a-damaged-bundle-changed-a-running-devices-front.md)
- [0751 A given bundle was never verified](0751-a-given-bundle-was-never-verified.md)
- [0752 A device exceeded its address space near step 280](0752-a-device-exceeded-its-address-space-near-step-280.md)
- [0753 A change of job exceeded a device's address space](0753-a-change-of-job-exceeded-a-devices-address-space.md)
- [0754 A server served its own damaged bundle](0754-a-server-served-its-own-damaged-bundle.md)
- [0755 A missed ack was credited to other notes](0755-a-missed-ack-was-credited-to-other-notes.md)
- [0756 A trim lost the recovered pass counts](0756-a-trim-lost-the-recovered-pass-counts.md)
- [0757 Pass markers repeated or skipped notes](0757-pass-markers-repeated-or-skipped-notes.md). *Superseded by [1345](../1345-note-keys-replace-pass-markers.md).*
- [0758 An idle device ignored a divergence](0758-an-idle-device-ignored-a-divergence.md)
- [0759 A device without a step revealed no rollback](0759-a-device-without-a-step-revealed-no-rollback.md)
- [0760 A starting device used a half-written line](0760-a-starting-device-used-a-half-written-line.md)
- [0761 An edit in a file that also grew was missed](0761-an-edit-in-a-file-that-also-grew-was-missed.md)
- [0762 A guess overrode the encoding](0762-a-guess-overrode-the-encoding.md)
- [0763 Tables trained row numbers or the wrong column](0763-tables-trained-row-numbers-or-the-wrong-column.md)
- [0764 An unused field made a device refuse its notes](0764-an-unused-field-made-a-device-refuse-its-notes.md)
- [0765 A valid JSON array was logged as invalid](0765-a-valid-json-array-was-logged-as-invalid.md)
- [0766 Two read errors hid appended notes](0766-two-read-errors-hid-appended-notes.md)
- [0767 An idle device missed a new job](0767-an-idle-device-missed-a-new-job.md)
- [0768 The saved server list was not used](0768-the-saved-server-list-was-not-used.md)
- [0769 Closing a device made its training raise](0769-closing-a-device-made-its-training-raise.md)
- [0770 A timeout was ignored behind the lock](0770-a-timeout-was-ignored-behind-the-lock.md)
- [0771 Restoring and downloading ignored SIGTERM](0771-restoring-and-downloading-ignored-sigterm.md)
- [0772 Two steps started at once after a pause](0772-two-steps-started-at-once-after-a-pause.md)
- [0773 Name resolution had no timeout](0773-name-resolution-had-no-timeout.md)
- [0774 The first request had no inactivity timeout](0774-the-first-request-had-no-inactivity-timeout.md)
- [0775 Concurrent completions starved](0775-concurrent-completions-starved.md)
- [0776 One foreign certificate ended a device](0776-one-foreign-certificate-ended-a-device.md)
- [0777 nginx preferred an unavailable server](0777-nginx-preferred-an-unavailable-server.md)
- [0778 nginx returned devices to a silent server](0778-nginx-returned-devices-to-a-silent-server.md)
- [0779 The example client stayed on an unavailable server](0779-the-example-client-stayed-on-an-unavailable-server.md)
- [0780 A torn record ended the example client for good](0780-a-torn-record-ended-the-example-client-for-good.md)
- [0781 The example client skipped new notes](0781-the-example-client-skipped-new-notes.md)
- [0782 An earlier run's report stood in for a killed shard](0782-an-earlier-runs-report-stood-in-for-a-killed-shard.md)
- [0783 A continued fleet blamed the pool for its lack of notes](0783-a-continued-fleet-blamed-the-pool-for-its-lack-of-notes.md)
- [0784 verify reported a violation for a frozen back](0784-verify-reported-a-violation-for-a-frozen-back.md)
- [0785 A power loss removed the evidence of acks](0785-a-power-loss-removed-the-evidence-of-acks.md)
- [0786 verify ignored a rotated event log](0786-verify-ignored-a-rotated-event-log.md)
- [0787 doctor passed an incomplete job](0787-doctor-passed-an-incomplete-job.md)
- [0788 A damaged ack log repeated the last step's notes](0788-a-damaged-ack-log-repeated-the-last-steps-notes.md)
- [0789 An upgraded idle device replayed at every start](0789-an-upgraded-idle-device-replayed-at-every-start.md)
- [0790 A slow resolver failed operator commands](0790-a-slow-resolver-failed-operator-commands.md)
- [0791 An idle device learned no new servers](0791-an-idle-device-learned-no-new-servers.md)
- [0792 An idle device waited a minute for a silent pool](0792-an-idle-device-waited-a-minute-for-a-silent-pool.md)
- [0793 A repair of the bundle showed in other calls](0793-a-repair-of-the-bundle-showed-in-other-calls.md)
- [0794 The example client erased another device's log](0794-the-example-client-erased-another-devices-log.md)
- [0795 A kill during a snapshot leaked a file](0795-a-kill-during-a-snapshot-leaked-a-file.md)
- [0796 A rotation dropped the certificate's host names](0796-a-rotation-dropped-the-certificates-host-names.md)
- [0797 Valid tables were misread or refused](0797-valid-tables-were-misread-or-refused.md)
- [0798 Some commands and files of a job were not checked](0798-some-commands-and-files-of-a-job-were-not-checked.md)
- [0799 An old device failed slow steps behind a bare proxy](0799-an-old-device-fails-slow-steps-behind-a-bare-proxy.md)
- [0800 A missing export file passed the job's check](0800-a-missing-export-file-passed-the-jobs-check.md)
- [0801 Leads on devices that changed nothing](0801-leads-on-devices-that-changed-nothing.md)
- [0802 The tests left 21 GB behind](0802-the-tests-left-21-gb-behind.md)
- [0803 A moved column or a stray quote was trained](0803-a-moved-column-or-a-stray-quote-was-trained.md). *Superseded by [1390](1390-the-notes-reader-guessed.md).*
- [0804 A long unused field was refused](0804-a-long-unused-field-was-refused.md)
- [0805 Named chat templates had no checksum](0805-named-chat-templates-had-no-checksum.md)
- [0806 A server with an old disk copied nothing from memory](0806-an-old-disk-copied-nothing-from-memory.md)
- [0807 Lost history prevented a waiting pool's backup](0807-lost-history-prevented-a-waiting-pools-backup.md)
- [0808 A full disk prevented the last server's backup](0808-a-full-disk-prevented-the-last-backup.md)
- [0970 An isolated pass marker was ignored](0970-an-isolated-pass-marker-was-ignored.md). *Superseded by [1345](../1345-note-keys-replace-pass-markers.md).*
- [0971 A new note that equals a trimmed one gets no pass](0971-a-new-note-that-equals-a-trimmed-one.md). *Closed by [1346](1346-a-recurring-text-was-skipped.md).*
- [0972 UTF-8 lines in an 8-bit file are trained garbled (open)](0972-utf-8-lines-in-an-8-bit-file.md). *Superseded by [1390](1390-the-notes-reader-guessed.md).*
- [0973 A device stayed on a server that refused its download](0973-a-device-stayed-on-a-server-without-download-slots.md)
- [0974 A damaged manifest left a wrong snapshot](0974-a-damaged-manifest-left-a-wrong-snapshot.md)
- [0975 An unreadable block stopped a device at every start](0975-an-unreadable-block-stopped-a-device.md)
- [0976 A reset forgot the passes of the acks that the pool kept](0976-a-reset-forgot-the-passes-of-kept-acks.md)
- [0977 A replacement soon after a trim repeated the whole file](0977-a-replacement-after-a-trim-repeated-the-file.md). *Closed by [1345](../1345-note-keys-replace-pass-markers.md).*
- [0978 One damaged server behind a balancer ended devices](0978-one-damaged-server-behind-a-balancer-ended-devices.md)
- [0979 A forked child kept the data directory locked](0979-a-forked-child-kept-the-directory-locked.md)
- [0980 A completion took the ack of a step](0980-a-completion-took-the-ack-of-a-step.md)
- [0981 Two gaps of the example client](0981-two-gaps-of-the-example-client.md)
- [0982 The suggested step ratio was refused](0982-the-suggested-step-ratio-was-refused.md)
- [0983 A rotation missed the successor job](0983-a-rotation-missed-the-successor-job.md)
- [1090 Valid 8-bit text was refused as UTF-8](1090-valid-8-bit-text-was-refused-as-utf-8.md)
- [1091 A quoted note was refused as joined rows](1091-a-quoted-note-was-refused-as-joined-rows.md)
- [1092 A download ignored the timeout](1092-a-download-ignored-the-timeout.md)
- [1093 The first completion after a pin timed out](1093-the-first-completion-after-a-pin-timed-out.md)
- [1095 A rejected step cost its notes their passes](1095-a-rejected-step-cost-its-notes-their-passes.md). *Closed by [1345](../1345-note-keys-replace-pass-markers.md).*
- [1096 A reset forgot the passes that a replacement had recovered](1096-a-reset-forgot-recovered-passes.md)
- [1097 A replacement repeated the passes beyond 255](1097-a-replacement-repeated-passes-beyond-255.md)
- [1098 An interrupt during indexing gave notes wrong keys](1098-an-interrupt-gave-notes-wrong-keys.md)
- [1099 A parent's exit unlocked the data directory of its child](1099-a-parents-exit-unlocked-the-directory.md)
- [1100 A late file without a final newline was trained again](1100-a-late-file-without-a-final-newline.md)
- [1101 A row of another width was trained as wrong text](1101-a-row-of-another-width-was-trained.md). *Superseded by [1390](1390-the-notes-reader-guessed.md).*
- [1102 A balancer mixed damaged ranges into every download](1102-a-balancer-mixed-damaged-ranges-into-every-download.md)
- [1103 A growing file stayed invalid although it had become valid](1103-a-growing-file-stayed-invalid.md)
- [1104 The example client credited a step to the wrong notes](1104-the-example-client-credited-the-wrong-notes.md)
- [1131 Seven invalid notes ended the device at every start](1131-seven-invalid-notes-ended-the-device.md)
- [1132 The wait for a last line ended training, or was omitted](1132-the-wait-for-a-last-line-ended-training.md)
- [1133 Valid rows with a trailing delimiter were refused](1133-a-trailing-delimiter-was-refused.md)
- [1134 A resumed download of the history was outdated](1134-a-resumed-download-was-outdated.md)
- [1135 New operator commands failed obscurely against an old pool](1135-new-commands-failed-against-an-old-pool.md)
- [1136 An id of release 0.1.0 got a second site](1136-an-id-of-the-first-release-got-a-second-site.md)
- [1137 A title row left a growing file invalid](1137-a-title-row-left-a-file-invalid.md)
- [1139 An outdated server list in an overload (no broken promise)](1139-an-outdated-server-list-in-an-overload.md)
- [1160 The wait for a last line never ended](1160-the-wait-for-a-last-line-never-ended.md)
- [1161 A split text was truncated if two spaces or a quote followed its comma](1161-a-split-text-before-a-quote-was-truncated.md). *Superseded by [1390](1390-the-notes-reader-guessed.md).*
- [1162 A closed generator keeps the directory locked (open)](1162-a-closed-generator-kept-the-directory-locked.md)
- [1163 `fleet --first-device` was ignored with `--notes`](1163-first-device-was-ignored-with-notes.md)
- [1260 A device with only invalid notes exited successfully](1260-a-device-with-only-invalid-notes-exited-successfully.md)
- [1261 An invalid byte was logged at each append](1261-an-invalid-byte-was-logged-at-each-append.md)
- [1262 A rewrite during a read spliced notes](1262-a-rewrite-during-a-read-spliced-notes.md)
- [1263 A device reported idle while a last line was unused](1263-a-device-was-idle-beside-an-unused-last-line.md)
- [1264 A reset to before a replacement repeated every pass](1264-a-reset-to-before-a-replacement-repeated-passes.md)
- [1265 An accented UTF-8 line in a UTF-16 file was trained garbled](1265-an-accented-utf-8-line-in-a-utf-16-file.md). *Superseded by [1390](1390-the-notes-reader-guessed.md).*
- [1390 The notes reader guessed, and misread database exports](1390-the-notes-reader-guessed.md)
- [1391 One site was enrolled in several spellings](1391-one-site-was-enrolled-in-several-spellings.md)
- [1393 The balancer examples could not hold the fleet's connections](1393-balancers-closed-idle-devices.md)
- [1394 Deep mode passed checkpoints that it had not recomputed](1394-deep-mode-passed-unchecked-checkpoints.md)
- [1395 A damaged job without checksums was exported](1395-a-job-without-checksums-was-exported.md)
- [1346 A text that recurred after a trim was skipped](1346-a-recurring-text-was-skipped.md)
- [1347 Added notes vanished at a restart](1347-added-notes-vanished-at-a-restart.md)
- [1456 Rows with omitted fields were refused, and three exports were misread](1456-rows-with-omitted-fields-were-refused.md)
- [1441 A replacement repeated passes that had no keys in the pool](1441-a-replacement-repeated-passes-without-keys.md)
- [1443 A damaged removal log skipped a note](1443-a-damaged-removal-log-skipped-a-note.md)
- [1444 Released devices considered their bundle outdated](1444-released-devices-considered-their-bundle-outdated.md)
- [1445 Note keys confirm guesses to the holder of a server's disk or a backup](1445-note-keys-confirm-guesses.md)
- [1446 Each forked device imported `numpy.ma`](1446-each-forked-device-imported-numpy-ma.md)
- [1600 A checklist that recurred in a rotated file was skipped](1600-a-recurring-checklist-was-skipped.md)
- [1745 An Android replacement skipped new notes with recurring texts](1745-android-replacement-skips-recurring-texts.md)
- [1746 Damage to the Android note store dropped notes](1746-android-damage-drops-notes.md)
- [1747 A renewal discarded the secret of a granted enrollment](1747-android-renewal-discards-an-enrollment.md)
- [1751 A replacement skipped added notes whose texts had been removed](1751-a-replacement-skipped-removed-texts.md)
- [1860 Added notes were skipped or repeated after a removal](1860-added-notes-after-a-removal.md)
- [1861 A reset after a restore missed a credential](1861-a-reset-after-a-restore-missed-a-credential.md)
- [1863 A server did not reconnect after a partition](1863-a-server-did-not-reconnect-after-a-partition.md)
- [2081 A starved server evicted its healthy peers](2081-a-starved-server-evicted-its-peers.md)
- [2082 A removal hid an equal new note](2082-a-removal-hid-an-equal-new-note.md)
- [1776 A disk without spare space held three snapshots](1776-a-third-unconfirmed-snapshot.md)
- [2083 A failed link that few rounds used stalled the pool repeatedly](2083-a-rarely-used-link-stalled-the-pool.md)
