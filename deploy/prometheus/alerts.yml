# Every target reports the whole pool, so each rule merges the targets with `max by`.
groups:
  - name: splittune
    rules:
      - alert: SplittuneUnavailable
        expr: max by (job) (up{job="splittune"}) unless max by (job) (splittune_serving_servers) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No target reports a serving server."

      # A target that is cut off from etcd and its peers does not see their commits.
      - alert: SplittuneStalled
        expr: >-
          max by (job) (splittune_warnings{kind="stall"}) > 0
          unless max by (job) (splittune_committed_steps - splittune_committed_steps offset 1m) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Devices request steps, but none commits."

      - alert: SplittuneRolledBack
        expr: max by (job) (splittune_warnings{kind="rollback"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "The pool has lost acked steps and serves no device; `splittune status` has the evidence."

      - alert: SplittuneAccessUnconfirmed
        expr: max by (job) (splittune_warnings{kind="access_unconfirmed"}) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The pool serves no device until `splittune confirm-access`."

      - alert: SplittuneDiverging
        expr: max by (job) (splittune_warnings{kind="divergence"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The model is worse than at the start."

      # A target that is cut off from its peers cannot count their copies, so all targets must agree.
      - alert: SplittuneLowCopyCount
        expr: max by (job) (splittune_copies) and min by (job) (splittune_warnings{kind="low_copy_count"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The latest version has too few copies ({{ $value }})."

      - alert: SplittuneServerDown
        expr: max by (job, server) (splittune_server_serving) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.server }} is not serving."

      # A target that is cut off from its peers cannot find their data, so one that sees a serving server decides.
      - alert: SplittuneMissingData
        expr: >-
          max by (job, kind) (splittune_warnings{kind=~"missing_history|missing_checkpoint"}) > 0
          unless on (job, kind) (splittune_warnings == 0 and on (job, instance) splittune_serving_servers > 0)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No running server holds data that cannot be recomputed ({{ $labels.kind }})."

      - alert: SplittuneOverdueCheckpoint
        expr: max by (job) (splittune_warnings{kind="overdue_checkpoint"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The pool cannot save a checkpoint; check the servers' free disk space."

      - alert: SplittuneQuality
        expr: >-
          max by (job, kind) (splittune_warnings{kind=~"regression|overfitting|outlying_device|outlying_site"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The pool warns of {{ $labels.kind }}; `splittune status` names the site or device."

      - alert: SplittuneSharedCredential
        expr: max by (job) (splittune_warnings{kind="shared_credential"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Several processes use one device credential; `splittune status` names the device."

      - alert: SplittuneNoisyScalars
        expr: max by (job) (splittune_warnings{kind="noisy_scalars"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Scalars are zero or disagree with the gradient; check device.epsilon and pool.precision."

      # 2 s suits the reference model. Raise it for a model with longer rounds.
      - alert: SplittuneSlowAcks
        expr: max by (job) (splittune_ack_seconds{statistic="p99"}) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 time from upload to ack is {{ $value | humanizeDuration }}."

      - alert: SplittuneStalenessNearBound
        expr: >-
          max by (job) (splittune_staleness_versions{statistic="p99"})
          > 0.8 * max by (job) (splittune_max_staleness_versions)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 staleness is {{ $value }} versions, over 80% of the bound."

      - alert: SplittuneManyRefusals
        expr: >-
          sum by (job, cause) (max by (job, server, cause) (
          rate(splittune_server_refusals_total{cause=~"overloaded|stale|unavailable"}[5m])))
          > on (job) group_left 0.1 * max by (job) (splittune_steps_per_second)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "There is more than one {{ $labels.cause }} refusal per 10 acked steps."

      - alert: SplittuneJobFinished
        expr: max by (job) (splittune_job_state{state="finished"}) == 1
        for: 1m
        labels: {severity: info}
        annotations:
          summary: "The token budget is spent; export the model or extend the job."
