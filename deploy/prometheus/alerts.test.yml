# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy pool fires no alert, and two targets do not double a rate
    interval: 1m
    input_series:
      - {series: 'up{job="splittune"}', values: 1+0x20}
      - {series: 'splittune_serving_servers{job="splittune"}', values: 3+0x20}
      - {series: 'splittune_copies{job="splittune"}', values: 3+0x20}
      - {series: 'splittune_steps_per_second{job="splittune"}', values: 10+0x20}
      - {series: 'splittune_warnings{job="splittune", kind="stall"}', values: 0+0x20}
      - {series: 'splittune_warnings{job="splittune", kind="divergence"}', values: 0+0x20}
      - {series: 'splittune_warnings{job="splittune", kind="noisy_scalars"}', values: 0+0x20}
      - {series: 'splittune_warnings{job="splittune", kind="outlying_device"}', values: 0+0x20}
      - {series: 'splittune_server_serving{job="splittune", server="a"}', values: 1+0x20}
      - {series: 'splittune_ack_seconds{job="splittune", statistic="p99"}', values: 1+0x20}
      - {series: 'splittune_staleness_versions{job="splittune", statistic="p99"}', values: 2+0x20}
      - {series: 'splittune_max_staleness_versions{job="splittune"}', values: 8+0x20}
      - {series: 'splittune_server_refusals_total{job="splittune", instance="a", server="a", cause="stale"}', values: 0+40x20}
      - {series: 'splittune_server_refusals_total{job="splittune", instance="b", server="a", cause="stale"}', values: 0+40x20}
      - {series: 'splittune_job_state{job="splittune", state="finished"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: each fault fires its alert
    interval: 1m
    input_series:
      - {series: 'up{job="splittune"}', values: 1+0x20}
      - {series: 'splittune_serving_servers{job="splittune"}', values: 2+0x20}
      - {series: 'splittune_copies{job="splittune"}', values: 2+0x20}
      - {series: 'splittune_warnings{job="splittune", kind="low_copy_count"}', values: 1+0x20}
      - {series: 'splittune_warnings{job="splittune", kind="rollback"}', values: 1+0x20}
      - {series: 'splittune_warnings{job="splittune", kind="access_unconfirmed"}', values: 1+0x20}
      - {series: 'splittune_steps_per_second{job="splittune"}', values: 10+0x20}
      - {series: 'splittune_warnings{job="splittune", kind="stall"}', values: 1+0x20}
      - {series: 'splittune_warnings{job="splittune", kind="divergence"}', values: 1+0x20}
      - {series: 'splittune_warnings{job="splittune", kind="noisy_scalars"}', values: 1+0x20}
      - {series: 'splittune_warnings{job="splittune", kind="outlying_device"}', values: 1+0x20}
      - {series: 'splittune_server_serving{job="splittune", server="a"}', values: 1 1 0+0x18}
      - {series: 'splittune_ack_seconds{job="splittune", statistic="p99"}', values: 3+0x20}
      - {series: 'splittune_staleness_versions{job="splittune", statistic="p99"}', values: 7+0x20}
      - {series: 'splittune_max_staleness_versions{job="splittune"}', values: 8+0x20}
      - {series: 'splittune_server_refusals_total{job="splittune", instance="a", server="a", cause="stale"}', values: 0+90x20}
      - {series: 'splittune_server_refusals_total{job="splittune", instance="b", server="a", cause="stale"}', values: 0+90x20}
      - {series: 'splittune_job_state{job="splittune", state="finished"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SplittuneStalled"}', value: 1}
          - {labels: '{alertname="SplittuneRolledBack"}', value: 1}
          - {labels: '{alertname="SplittuneAccessUnconfirmed"}', value: 1}
          - {labels: '{alertname="SplittuneDiverging"}', value: 1}
          - {labels: '{alertname="SplittuneLowCopyCount"}', value: 1}
          - {labels: '{alertname="SplittuneServerDown"}', value: 1}
          - {labels: '{alertname="SplittuneNoisyScalars"}', value: 1}
          - {labels: '{alertname="SplittuneQuality"}', value: 1}
          - {labels: '{alertname="SplittuneSlowAcks"}', value: 1}
          - {labels: '{alertname="SplittuneStalenessNearBound"}', value: 1}
          - {labels: '{alertname="SplittuneManyRefusals"}', value: 1}
          - {labels: '{alertname="SplittuneJobFinished"}', value: 1}

  - name: a pool of two has all its copies, and a target without peers cannot count them
    interval: 1m
    input_series:
      - {series: 'splittune_steps_per_second{job="splittune", instance="a"}', values: 10+0x20}
      - {series: 'splittune_copies{job="splittune", instance="a"}', values: 2+0x20}
      - {series: 'splittune_warnings{job="splittune", instance="a", kind="low_copy_count"}', values: 0+0x20}
      - {series: 'splittune_copies{job="splittune", instance="b"}', values: 0+0x20}
      - {series: 'splittune_warnings{job="splittune", instance="b", kind="low_copy_count"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: a target that is cut off reports a stall while another sees commits, which end after 10 minutes
    interval: 1m
    input_series:
      - {series: 'splittune_warnings{job="splittune", instance="a", kind="stall"}', values: 1+0x20}
      - {series: 'splittune_committed_steps{job="splittune", instance="a"}', values: 100+0x20}
      - {series: 'splittune_warnings{job="splittune", instance="b", kind="stall"}', values: 0+0x20}
      - {series: 'splittune_committed_steps{job="splittune", instance="b"}', values: 100+1x10 110+0x9}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - {labels: '{alertname="SplittuneStalled"}', value: 1}

  - name: no target answers
    interval: 1m
    input_series:
      - {series: 'up{job="splittune"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SplittuneUnavailable"}', value: 1}

  - name: a target answers but no server serves
    interval: 1m
    input_series:
      - {series: 'up{job="splittune"}', values: 1+0x20}
      - {series: 'splittune_serving_servers{job="splittune"}', values: 0+0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="SplittuneUnavailable"}', value: 1}
