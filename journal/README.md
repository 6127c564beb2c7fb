# Journal

Each entry records one decision or measurement: the problem, the options with their numbers, and what failed. [bugs/](bugs/README.md) has the bugs
and their own index. Both share one sequence of numbers, so `journal/NNNN` names one file in either directory.

Entries are not updated, and module names may have changed. For a deleted script, `git log --diff-filter=D -- PATH` names the commit that removed it.
This index marks each decision that a later one replaced; an unmarked decision still
holds. A measurement holds for the commit that it names. [docs/](../docs) describes the current system.

**Commit `c474e08` is the first version that ran the main job.** [The baseline](baseline.md) has its rate: one server of 8 cores acked at most 7.5 to 17.3 steps/s, and no rate was on time.
Release 0.4.0 has 230 on time with the same command on slower CPUs, or 2.8 times stock Transformers instead of 0.07, and [12,000 on 24 servers](1775-the-runs-for-release-0-4-0.md).

## Goals and runs on real machines

- [0001 Main job and target](0001-main-job.md)
- [The baseline, at c474e08](baseline.md)
- [0006 Scaling to 24 servers](0006-scaling-to-24-servers.md)
- [0102 Peak and shift change at c286bea](0102-peak-and-shift-change.md)
- [0131 The capacity of one server](0131-one-server-capacity.md)
- [0185 Runs on 8 and 24 servers](0185-runs-on-24-servers.md)
- [0234 Runs with truncated rounds, demotion and the int8 front](0234-final-runs.md)
- [0240 Where a server spends its cores](0240-where-a-server-spends-its-cores.md)
- [0244 Runs of the planned rounds, and of a 1.4B model](0244-runs-of-the-planned-rounds.md)
- [0341 Runs with the early take and a stale quarter](0341-runs-with-the-early-take.md)
- [0470 Pool runs for release 0.3.0](0470-pool-runs-for-release-0-3-0.md)
- [0245 One server and the demo, against release 0.2.0](0245-one-server-and-the-demo.md)
- [1300 The main job at the default precision](1300-the-main-job-at-default-precision.md)
- [1302 Limits of members and devices](1302-limits-of-members-and-devices.md)
- [1433 Where the time goes, with int16 forward passes](1433-where-the-time-goes-with-int16.md)
- [1775 The cluster runs for release 0.4.0](1775-the-runs-for-release-0-4-0.md)
- [1842 The time of every command, and the writes of a sparse load](1842-the-time-of-every-command.md)

## Rounds and slow members

- [0002 Rounds as transactions](0002-rounds-and-durability.md). *Partly superseded by [0005](0005-round-protocol.md) and [0242](0242-coordinator-planned-rounds.md).*
- [0005 The round protocol as built](0005-round-protocol.md). *Partly superseded by [0242](0242-coordinator-planned-rounds.md) and [0250](0250-optimizer-state-in-the-update.md).*
- [0140 Overlapping rounds in the engine](0140-overlapping-rounds.md). *Partly superseded by [1560](1560-streaming-rounds.md) and [1771](1771-deferred-minus-passes.md).*
- [0145 Overlapping rounds](0145-overlapping-rounds.md). *Superseded by [0242](0242-coordinator-planned-rounds.md).*
- [0200 Truncating a late computation](0200-truncating-a-late-computation.md). *Partly superseded by [0242](0242-coordinator-planned-rounds.md).*
- [0201 Demoting a slow member](0201-demoting-a-slow-member.md). *Partly superseded by [0242](0242-coordinator-planned-rounds.md) and [1682](1682-demotion-by-its-cost.md).*
- [0205 Stalls on one member](0205-stalls-on-a-member.md)
- [0206 Recovering from a stall](0206-recovering-from-a-stall.md)
- [0241 Partly stale gradients, int4 gradients, and the rate of large rounds](0241-stale-and-int4-gradients.md)
- [0242 Rounds that a coordinator plans](0242-coordinator-planned-rounds.md). *Partly superseded by [1560](1560-streaming-rounds.md) and [1640](1640-the-exchange.md).*
- [0243 Computing at the previous version](0243-stale-steps.md). *Partly superseded by [1560](1560-streaming-rounds.md).*
- [0340 Filling the idle cores](0340-filling-the-idle-cores.md). *Partly superseded by [1560](1560-streaming-rounds.md).*
- [0251 Committing on the fastest disks](0251-committing-on-the-fastest-disks.md). *Partly superseded by [1663](1663-handing-over-the-log.md).*
- [0253 Writes at light load](0253-writes-at-light-load.md)
- [1560 Streaming rounds](1560-streaming-rounds.md)
- [1770 The wait for updates](1770-the-wait-for-updates.md)
- [1771 Deferred minus passes](1771-deferred-minus-passes.md)
- [1772 Pools of 56 and 24 servers](1772-pools-of-56-and-24.md)
- [1773 Recovery from a change of members](1773-recovery-from-a-change-of-members.md)
- [1774 Pythia-1.4b with adapters on 24 servers](1774-the-real-model-on-24-servers.md)
- [1775 The cluster runs for release 0.4.0](1775-the-runs-for-release-0-4-0.md)
- [2060 The event loop at a large pool's rate](2060-the-event-loop-at-scale.md)
- [1640 Taking bytes off the exchange's critical path](1640-the-exchange.md)
- [1641 Relays for more members than tiles](1641-relays-for-more-members-than-tiles.md)
- [1682 Demoting a member only for as long as that pays](1682-demotion-by-its-cost.md)

## Durability, membership and recovery

- [0046 Metadata stores](0046-metadata-stores.md). *Partly superseded by [0148](0148-quiet-registry-and-release-fence.md) and [1662](1662-commits-during-an-election.md).*
- [0080 Backup and restore](0080-backup-and-restore.md)
- [0081 Recovery after etcd's data is lost](0081-recovery-without-etcd.md)
- [0110 Creating a pool on purpose](0110-explicit-pool-creation.md). *Partly superseded by [1364](bugs/1364-a-copy-of-the-job-created-a-second-pool.md).*
- [0111 Not depending on two upstream bugs](0111-metadata-store-bugs.md)
- [0112 The minimum copy count of a large pool](0112-minimum-copy-count.md). *Superseded by [1310](1310-one-stored-durability-policy.md).*
- [0113 Lost optimizer state](0113-lost-optimizer-state.md). *Superseded by [0250](0250-optimizer-state-in-the-update.md) and [0252](0252-writing-the-only-copy.md).*
- [0114 Rolling a logged round forward](0114-rolling-a-logged-round-forward.md)
- [0115 Failed syncs and missing history](0115-failed-syncs-and-missing-history.md)
- [0141 Storing the weights' average](0141-storing-the-average.md). *Partly superseded by [0290](0290-reading-one-version.md).*
- [0146 Optimizer state in memory](0146-optimizer-state-in-memory.md). *Superseded by [0250](0250-optimizer-state-in-the-update.md).*
- [0147 Ending an epoch at once](0147-ending-an-epoch-at-once.md)
- [0148 A quiet registry, and the fence between releases](0148-quiet-registry-and-release-fence.md). *Partly superseded by [1660](1660-relayed-heartbeats.md) and [1661](1661-polling-only-changes.md).*
- [0180 Upgrading from 0.1.0](0180-upgrading-from-the-release.md)
- [0218 Copying the history before joining](0218-history-before-joining.md). *Partly superseded by [0321](0321-three-copies-of-the-history.md).*
- [0219 Permanent gaps in the history, and scrubbing](0219-permanent-gaps-and-scrubbing.md). *Partly superseded by [1311](bugs/1311-removal-while-steps-are-missing.md).*
- [0220 Stale servers after a restored metadata store](0220-stale-servers-after-a-restored-store.md). *Partly superseded by [0502](bugs/0502-restore-within-one-epoch.md).*
- [0221 Leftover files, unbounded state and stale access checks](0221-leftovers-and-unbounded-state.md)
- [0222 Wrong results from faulty hardware](0222-faulty-hardware.md)
- [0250 The optimizer state is part of the update](0250-optimizer-state-in-the-update.md)
- [0252 Writing the only copy](0252-writing-the-only-copy.md)
- [0320 Noticing a rollback of all disks](0320-noticing-a-rollback.md)
- [0321 Three copies of the step history](0321-three-copies-of-the-history.md)
- [0322 The audit for the new rounds](0322-the-audit-for-the-new-rounds.md)
- [0323 Duplicate member ids, discarded exceptions and monitoring on the ack path](0323-member-ids-and-isolated-failures.md)
- [0370 The window after a rollback](0370-the-window-after-a-rollback.md)
- [0371 Handing over the history before a planned stop](0371-handing-over-the-history.md)
- [0372 The rounds after a failure](0372-rounds-after-a-failure.md). *Partly superseded by [1663](1663-handing-over-the-log.md) and [1773](1773-recovery-from-a-change-of-members.md).*
- [0373 A second check of the overlap test and the audit's compressed tiles](0373-second-check-of-two-tolerances.md)
- [0374 What each mechanism of the rounds gains](0374-what-each-round-mechanism-gains.md)
- [0410 The last fixes of the round logic, and its fault schedules](0410-the-final-round-logic.md)
- [1330 Note keys in the step history](1330-note-keys-in-the-step-history.md)
- [1310 One stored durability policy](1310-one-stored-durability-policy.md)
- [1380 Generations of checkpoints](1380-generations-of-checkpoints.md)
- [1820 Changing settings in a running pool](1820-live-settings.md)
- [1821 Reverting to a checkpoint](1821-revert.md). *Partly superseded by [2042](2042-writing-a-revert-in-advance.md).*
- [2042 Writing a revert in advance](2042-writing-a-revert-in-advance.md)
- [1822 The size of `replication/`](1822-the-size-of-replication.md)
- [1660 Relayed heartbeats, and joins that share an epoch](1660-relayed-heartbeats.md)
- [2061 Starting 96 servers on one machine](2061-starting-96-servers.md)
- [1661 Polling etcd for changes only](1661-polling-only-changes.md)
- [1662 Commits during an election of etcd's leader](1662-commits-during-an-election.md)
- [1663 Handing the log over beside the rounds](1663-handing-over-the-log.md)

## Admission and overload

- [0051 Admission, routing and round length](0051-admission-and-routing.md). *Superseded by [0155](0155-round-size-and-routing.md) and [0156](0156-reservations.md).*
- [0052 HTTPS on the round protocol's event loop](0052-event-loop-and-overload.md). *Superseded by [0150](0150-front-end-process.md) and [0152](0152-handshakes-and-storms.md).*
- [0117 Timeouts that suit any model size](0117-request-timeouts.md). *Partly superseded by [1201](bugs/1201-slow-rounds-acked-after-the-timeout.md).*
- [0155 Round size and routing for overlapped rounds](0155-round-size-and-routing.md). *Partly superseded by [1680](1680-routing-by-rounds.md).*
- [0156 Reservations under overload](0156-reservations.md). *Partly superseded by [0382](0382-suspending-devices.md) and [1681](1681-turns-under-overload.md).*
- [0382 Suspending a few devices under overload](0382-suspending-devices.md). *Superseded by [1681](1681-turns-under-overload.md).*
- [0480 Sudden starts and the capacity estimate](0480-sudden-starts-and-the-capacity-estimate.md)
- [0157 When a light round starts](0157-light-rounds.md). *Partly superseded by [0207](0207-pacing-middling-load.md).*
- [0207 Pacing at middling load](0207-pacing-middling-load.md). *Partly superseded by [0253](0253-writes-at-light-load.md).*
- [0227 Background work at the peak rate](0227-background-work-at-the-peak-rate.md)
- [1680 Routing by each round's excess](1680-routing-by-rounds.md)
- [1681 Turns of several steps under overload](1681-turns-under-overload.md)
- [1703 A storm of reconnections](1703-a-storm-of-reconnections.md)
- [2062 Enrollments, reconnections and many sites on four cores](2062-enrollments-reconnections-and-many-sites.md)

## Kernels and the engine

- [0010 Fused kernels for the back](0010-fused-kernels.md). *Partly superseded by [0130](0130-int8-kernels.md).*
- [0011 Scheduling a round without the GIL](0011-scheduling-without-the-gil.md)
- [0012 Scalar fidelity: the keys' learning rate, and epsilon](0012-key-learning-rate.md). *Partly superseded by [0130](0130-int8-kernels.md).*
- [0013 The scalar from the gradient at the midpoint](0013-midpoint-gradient.md). *Superseded by [1430](1430-no-setting-gives-wrong-scalars.md).*
- [0100 int8 products, and the minus pass as a difference](0100-int8-products.md). *Partly superseded by [0654](bugs/0654-scalars-with-the-wrong-sign.md) and [1430](1430-no-setting-gives-wrong-scalars.md).*
- [0119 Bounding one upload's gradient](0119-gradient-clipping.md). *Partly superseded by [0215](0215-tighter-gradient-limits.md).*
- [0130 int8 in the kernels](0130-int8-kernels.md). *Partly superseded by [0654](bugs/0654-scalars-with-the-wrong-sign.md) and [1430](1430-no-setting-gives-wrong-scalars.md).*
- [0142 Serving without PyTorch](0142-serving-without-pytorch.md)
- [0213 The tail of the gradient's error](0213-the-tail-of-the-gradient-error.md)
- [0215 Tighter limits on one upload's gradient](0215-tighter-gradient-limits.md)
- [0280 Winograd's inner product, with 7-bit codes](0280-fewer-multiplications.md). *Partly superseded by [1430](1430-no-setting-gives-wrong-scalars.md).*
- [0281 The rest of the compute phase](0281-the-rest-of-the-compute-phase.md)
- [0282 Fewer bits for an upload's difference, and SmolLM2's scalars](0282-bits-of-an-upload.md). *Superseded by [1420](1420-deleting-int8-uploads.md) and [1500](1500-upload-encoding.md).*
- [0350 Precise queries, keys and start token](0350-precise-queries-keys-and-start-token.md). *Partly superseded by [1430](1430-no-setting-gives-wrong-scalars.md).*
- [0351 7-bit codes for the minus pass's differences](0351-seven-bit-differences.md). *Superseded by [1430](1430-no-setting-gives-wrong-scalars.md).*
- [0352 Sampling the logits' gradients](0352-sampled-head-gradients.md). *Superseded by [1430](1430-no-setting-gives-wrong-scalars.md).*
- [0353 The engine against 0.2.0](0353-the-engine-against-0.2.0.md). *Superseded by [0423](0423-the-final-engine-against-0.2.0.md).*
- [0420 Sampling the tokens of the backward pass](0420-sampling-the-tokens-of-the-backward-pass.md). *Superseded by [1430](1430-no-setting-gives-wrong-scalars.md).*
- [0421 The last bit-identical changes](0421-the-last-bit-identical-changes.md)
- [0422 Full-range codes without VNNI](0422-full-range-codes-without-vnni.md). *Partly superseded by [1430](1430-no-setting-gives-wrong-scalars.md) and [1620](1620-int16-sums-of-byte-products.md).*
- [0423 The final engine against 0.2.0](0423-the-final-engine-against-0.2.0.md)
- [0430 Products on Intel's AMX](0430-amx-products.md). *Superseded by [1430](1430-no-setting-gives-wrong-scalars.md).*
- [1301 Int16 forward products](1301-int16-forward-products.md)
- [1430 No setting gives wrong scalars](1430-no-setting-gives-wrong-scalars.md)
- [1431 The innermost loop of int16 products](1431-the-int16-loop.md)
- [1432 Int16 forward passes](1432-int16-forward-passes.md). *Partly superseded by [1880](1880-float32-for-float16-uploads.md).*
- [1620 Int16 sums of byte products, without VNNI](1620-int16-sums-of-byte-products.md)
- [1621 Shorter sums in the plus pass](1621-shorter-sums-in-the-plus-pass.md)
- [1622 Prefetches without bursts](1622-prefetches-without-bursts.md)
- [1880 A float32 plus pass for float16 uploads](1880-float32-for-float16-uploads.md). *Partly superseded by [2000](2000-float16-uploads-with-adapters.md).*
- [1881 Shorter innermost loops, and where a step's time remains](1881-shorter-loops.md). *Partly superseded by [2001](2001-a-pair-in-every-three-words.md).*
- [2000 Float16 uploads in adapter jobs](2000-float16-uploads-with-adapters.md)
- [2001 A pair in every three words, and fewer passes over memory](2001-a-pair-in-every-three-words.md)
- [1841 Optimizing each kernel once](1841-optimizing-each-kernel-once.md)

## The optimizer and its encodings

- [0003 Server optimizer and gradient delay](0003-server-optimizer.md). *Partly superseded by [0025](0025-tile-optimizer.md) and [0243](0243-stale-steps.md).*
- [0025 The tile optimizer](0025-tile-optimizer.md)
- [0026 Encodings of gradients, updates and optimizer state](0026-tensor-encodings.md). *Partly superseded by [0260](0260-the-momentum-in-few-bits.md) and [0261](0261-compressing-gradients.md).*
- [0027 Learning-rate schedule and round size](0027-schedule-and-round-size.md). *Partly superseded by [0165](0165-open-ended-rate-and-average.md).*
- [0165 One learning-rate rule without a budget](0165-open-ended-rate-and-average.md). *Partly superseded by [0271](0271-the-averages-window.md) and [0390](0390-the-rate-of-large-rounds.md).*
- [0223 Large rounds against full training](0223-large-rounds-against-full-training.md)
- [0224 Weight decay toward the base](0224-weight-decay.md)
- [0260 The momentum in few bits](0260-the-momentum-in-few-bits.md)
- [0261 Compressing gradients](0261-compressing-gradients.md)
- [0262 Learning more from large rounds](0262-learning-more-from-large-rounds.md)

## Training quality and monitoring

- [0028 Newly enrolled devices](0028-newly-enrolled-devices.md)
- [0086 Dashboard sign-in and the shape of the metrics](0086-dashboard-and-metrics.md)
- [0101 Training without a budget, and sites that take turns](0101-open-ended-training.md)
- [0166 Sites that stop training](0166-absent-sites.md)
- [0167 Uneven and faulty devices](0167-uneven-and-faulty-devices.md). *Partly superseded by [0229](0229-bounding-an-outlying-device.md).*
- [0175 Where the quality figures live](0175-durable-training-statistics.md)
- [0176 Naming outliers, and warnings that stay quiet on healthy runs](0176-outliers-and-warnings.md)
- [0177 Which absent servers the status lists](0177-absent-servers.md)
- [0228 Which sites are rehearsed](0228-which-sites-are-rehearsed.md)
- [0229 Bounding an outlying device, and naming a site](0229-bounding-an-outlying-device.md)
- [0270 Why the runs with two sites timed out](0270-why-two-site-runs-timed-out.md)
- [0271 The average's window](0271-the-averages-window.md)
- [0272 Whether the int8 front costs accuracy on GCIDE](0272-int8-front-on-gcide.md). *Superseded by [1420](1420-deleting-int8-uploads.md).*
- [0273 The quality table of 0.3.0](0273-the-quality-table-of-0.3.0.md). *Superseded by [0391](0391-the-final-quality-table.md).*
- [0390 The rate of large rounds, and a larger stale share](0390-the-rate-of-large-rounds.md). *Partly superseded by [2120](2120-rates-above-the-peak.md).*
- [0391 The quality table on the final numerics](0391-the-final-quality-table.md). *Superseded by [0440](0440-the-quality-table-with-sampled-rows.md).*
- [0440 The quality table with sampled rows](0440-the-quality-table-with-sampled-rows.md)
- [1702 A million devices at 5,000 sites](1702-a-million-devices.md)
- [1704 Learning speed at three round sizes](1704-learning-speed-by-round-size.md). *Superseded by [1900](1900-large-rounds-and-learning-speed.md).*
- [1900 The row of 10,000 steps, and learning speed](1900-large-rounds-and-learning-speed.md). *Partly superseded by [2120](2120-rates-above-the-peak.md).*
- [1901 Stale shares and gradient levels in large rounds](1901-stale-shares-and-gradient-levels.md)
- [2120 Rates above the peak for very large rounds](2120-rates-above-the-peak.md)

## Devices

- [0004 Device directions, step rule and scalar precision](0004-device-directions.md). *Partly superseded by [0032](0032-bounded-step-rule.md).*
- [0032 A step rule that bounds the distance from the base](0032-bounded-step-rule.md)
- [0033 Rank-one directions against biases and norms only](0033-rank-one-directions.md)
- [0034 Devices with few notes, and devices that return](0034-few-notes-and-absence.md)
- [0035 Replay as an exact matrix product](0035-exact-batched-replay.md)
- [0036 CPU and memory of an emulated device](0036-device-step-cost.md). *Partly superseded by [0162](0162-device-cpu.md).*
- [0037 Device recovery and pass counts](0037-device-recovery-and-packing.md). *Partly superseded by [0117](0117-request-timeouts.md) and [0163](0163-pass-counts-after-a-swap.md).*
- [0085 A second client, from the protocol page alone](0085-example-client.md)
- [0160 Compact uploads, and the grant on the ack](0160-compact-uploads.md). *Partly superseded by [1420](1420-deleting-int8-uploads.md) and [1500](1500-upload-encoding.md).*
- [0161 Leaving a silent server](0161-leaving-a-silent-server.md). *Partly superseded by [1773](1773-recovery-from-a-change-of-members.md).*
- [0313 Leaving a server that is cut off](0313-leaving-a-server-that-is-cut-off.md)
- [0471 Recovering on a shared link](0471-recovering-on-a-shared-link.md)
- [0162 CPU of a device's step](0162-device-cpu.md)
- [0163 Pass counts after a handheld swap](0163-pass-counts-after-a-swap.md). *Superseded by [1345](1345-note-keys-replace-pass-markers.md).*
- [0164 Restoring a long history](0164-long-histories.md)
- [0210 int8 products on a device](0210-int8-front.md). *Superseded by [1420](1420-deleting-int8-uploads.md).*
- [0211 Deferring a device's updates](0211-deferred-updates.md). *Partly superseded by [1420](1420-deleting-int8-uploads.md).*
- [0212 A device's cost among hundreds of processes](0212-device-cost-in-a-fleet.md). *Partly superseded by [1420](1420-deleting-int8-uploads.md).*
- [0383 The cost of a large emulated fleet](0383-cost-of-a-large-fleet.md)
- [1511 Late load machines](1511-late-load-machines.md)
- [0304 A device on ARM64, and earlier readings of the device pages](0304-devices-on-arm-and-earlier-readings.md)
- [1420 Deleting the int8 front and int8 uploads](1420-deleting-int8-uploads.md)
- [1345 Note keys replace pass markers](1345-note-keys-replace-pass-markers.md)
- [1442 Telling an incomplete file from a trim](1442-telling-an-incomplete-file-from-a-trim.md). *Superseded by [1600](bugs/1600-a-recurring-checklist-was-skipped.md).*
- [1500 The upload encoding `int14_10`](1500-upload-encoding.md)
- [1603 Reusing bundle files by their hash](1603-reusing-bundle-files.md)
- [1740 A Java client for Android](1740-android-client.md)
- [2063 The Android client's resident memory](2063-the-android-clients-resident-memory.md)
- [1741 The Android client's tokenizer](1741-android-tokenizer.md)
- [1800 Completions as a search of a token tree](1800-completions-as-a-tree-search.md)
- [1801 Limits of the word search](1801-limits-of-the-word-search.md)
- [1802 Suggestions against a frequency list](1802-suggestions-and-the-frequency-list.md). *Partly superseded by [2041](2041-the-ceiling-of-suggestions.md).*
- [1803 The latency of a suggestion](1803-the-latency-of-a-suggestion.md). *Partly superseded by [2040](2040-why-the-completions-thread-saturated.md).*
- [2040 Why the thread of completions saturated](2040-why-the-completions-thread-saturated.md)
- [2041 The ceiling of suggestions](2041-the-ceiling-of-suggestions.md)

## Models, notes and exports

- [0020 Model preparation and the device graph](0020-model-preparation.md)
- [0021 Vocabulary trimming](0021-vocabulary-trimming.md)
- [0022 The activation limit](0022-activation-limit.md)
- [0083 Streaming the checkpoint in `export`](0083-streamed-export.md). *Partly superseded by [0290](0290-reading-one-version.md).*
- [0120 Reading notes files without misreading them](0120-notes-formats.md). *Partly superseded by [1390](bugs/1390-the-notes-reader-guessed.md).*
- [0121 A million notes on a handheld](0121-large-notes-files.md)
- [0122 Exports that score as evaluated, and repeatable outputs](0122-export-and-staging.md). *Partly superseded by [0300](0300-start-token-and-exports.md) and [1392](bugs/1392-an-export-tokenized-unlike-its-source.md).*
- [0300 The start token, bundle format 2, and exports](0300-start-token-and-exports.md)
- [0301 Qwen2.5, Qwen3 and Mistral from the one definition](0301-qwen-and-mistral.md)
- [0302 Users' files: what to read, and what to refuse](0302-users-files.md). *Partly superseded by [1390](bugs/1390-the-notes-reader-guessed.md).*
- [0303 The automatic pin, and shared credentials](0303-automatic-pin-and-shared-credentials.md). *Partly superseded by [1380](1380-generations-of-checkpoints.md).*
- [1840 Exports for llama.cpp, and with 16-bit weights](1840-gguf-export.md)

## Large models

- [0290 Reading one version while rounds continue](0290-reading-one-version.md)
- [0291 Memory, restarts and accuracy with Pythia-1.4b](0291-memory-at-real-size.md). *Partly superseded by [0361](0361-memory-stalls-and-restarts-at-real-size.md) and [0450](0450-one-server-at-real-size.md).*
- [0292 The length of a large model's rounds, and two false symptoms](0292-rounds-at-real-size.md)
- [0360 A bound on the round log, and two smaller costs of a large model](0360-a-bound-on-the-round-log.md)
- [0361 Memory, stalls and restarts with Pythia-1.4b, again](0361-memory-stalls-and-restarts-at-real-size.md). *Partly superseded by [0450](0450-one-server-at-real-size.md).*
- [0362 More steps through the same links](0362-more-steps-through-the-same-links.md)
- [0363 A stronger reference for Pythia-1.4b](0363-a-stronger-reference-at-real-size.md). *Superseded by [0450](0450-one-server-at-real-size.md).*
- [0450 One server with Pythia-1.4b, and a tuned reference](0450-one-server-at-real-size.md)
- [0490 GIL transfers and wake-ups for each tile, and three servers of a large back](0490-gil-transfers-for-each-tile.md)
- [1303 Low-rank adapters at the real size](1303-adapters-at-real-size.md)
- [1720 The accuracy of adapters](1720-the-accuracy-of-adapters.md). *Partly superseded by [1903](1903-whitening-the-adapters.md).*
- [1721 Adapters in the engine](1721-adapters-in-the-engine.md)
- [1902 Serving in 8 GiB](1902-serving-in-8-gib.md)
- [1903 Whitening the adapters' inputs](1903-whitening-the-adapters.md)
- [2121 The optimizer's settings for adapters](2121-the-optimizer-settings-of-adapters.md)
- [2020 Pythia-1.4b with adapters on one machine](2020-the-real-model-on-one-machine.md)
- [2021 The microbatches of a large model](2021-microbatches-of-a-large-model.md)
- [2022 The gaps of a job that trains every weight](2022-gaps-of-a-job-that-trains-every-weight.md)
- [2023 What a light load writes](2023-what-a-light-load-writes.md)

## Network, front end and access

- [0045 Transport between servers](0045-peer-transport.md). *Partly superseded by [0006](0006-scaling-to-24-servers.md).*
- [0047 Credentials](0047-credentials.md). *Partly superseded by [1602](1602-enrollment-tokens.md).*
- [0082 Checking the deployment guide](0082-deployment-guide.md)
- [0116 The order of operator commands, and access after a restore](0116-command-order-and-access.md)
- [0118 What a client without full rights can cost or read](0118-silent-sockets-and-monitor-role.md)
- [0150 A front-end process](0150-front-end-process.md). *Partly superseded by [0311](0311-aiohttp-and-h11.md).*
- [0151 The record layer against standard TLS, again](0151-record-layer-against-tls.md)
- [0152 Handshakes and connection storms](0152-handshakes-and-storms.md)
- [0153 Servers behind a load balancer](0153-load-balancers.md)
- [0310 Priorities on a server's uplink](0310-priorities-on-the-uplink.md). *Partly superseded by [1640](1640-the-exchange.md).*
- [0311 aiohttp in the front end, and h11 under the client](0311-aiohttp-and-h11.md). *Partly superseded by [1701](1701-repeated-request-heads.md).*
- [0312 CPU time outside the kernels](0312-cpu-time-outside-the-kernels.md)
- [0380 The packets of a step](0380-packets-of-a-step.md)
- [0381 Wake-ups, huge pages and the CPU time of a step](0381-wake-ups-and-huge-pages.md)
- [1602 Enrollment tokens](1602-enrollment-tokens.md)
- [1700 Uploads on a lossy link](1700-uploads-on-a-lossy-link.md)
- [1701 Repeated request heads](1701-repeated-request-heads.md)

## Tests, emulation and reviews

- [0007 Seeded simulation](0007-seeded-simulation.md)
- [0060 Emulating the fleet](0060-fleet-emulation.md)
- [1510 Tracing the rounds](1510-tracing-the-rounds.md)
- [0070 Detecting one lost or doubled gradient](0070-deep-verification.md)
- [0071 Fault tests on real processes](0071-fault-tests.md)
- [0072 Faults and recovery on separate machines](0072-recovery-on-separate-machines.md)
- [0090 An independent check of the promises](0090-independent-check.md)
- [0190 A second independent check of the promises](0190-second-independent-check.md)
- [0191 Review of overlapping rounds, roll-forward and the front end](0191-review-of-rounds-and-the-front-end.md)
- [0192 Review of the kernels](0192-kernel-review.md)
- [0214 Deep verification of a pool of mixed CPU types](0214-verifying-mixed-pools.md)
- [0230 Review of truncation, demotion and the history rules](0230-review-of-slow-members-and-history.md)
- [0231 A third independent check of the promises](0231-third-independent-check.md)
- [1485 An independent check of lineages and checkpoints](1485-check-of-lineages-and-checkpoints.md)
- [0232 A review of the score clipping and the int8 front](0232-review-of-clipping-and-the-int8-front.md)
- [0400 A review of the rounds and of the last changes before 0.3.0](0400-review-for-release-0-3-0.md)
- [0401 The audit for release 0.3.0](0401-audit-for-release-0-3-0.md)
- [0460 A review of row sampling, AMX and the last changes to the rounds](0460-review-of-row-sampling-amx-and-the-last-round-changes.md)
- [0461 The final audit of release 0.3.0](0461-final-audit-of-release-0-3-0.md)
- [1862 The independent check for release 0.4.0](1862-the-check-for-release-0-4-0.md)
- [2080 The second independent check for release 0.4.0](2080-the-second-check-for-release-0-4-0.md)
- [0330 Review of the pipelined rounds, the kernels and the changed tests](0330-review-of-the-pipelined-rounds.md)
- [1455 A check of the readers, the status and the removed arithmetic](1455-check-of-readers-monitoring-and-removed-arithmetic.md)
- [1440 An independent check of pass counts, added notes and the removal of int8 uploads](1440-independent-check-of-pass-counts.md)
- [1470 A check of the durability policy and the stored note keys](1470-check-of-the-policy-and-the-note-keys.md)
- [2102 The manual of 0.4.0, and the checks of the release](2102-the-manual-and-the-release.md)
- [1604 The order of the tests](1604-the-order-of-the-tests.md)
- [1748 One-off checks of the Android client and of enrollment](1748-android-and-enrollment-checks.md)
