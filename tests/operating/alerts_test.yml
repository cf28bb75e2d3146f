# For `promtool test rules`.
rule_files: [../../examples/prometheus/alerts.yml]

tests:
  - name: A healthy job raises nothing
    interval: 1m
    input_series:
      - {series: 'landfall_peers{state="lost",job="j",rank="3"}', values: 0+0x20}
      - {series: 'landfall_pending_operations{job="j",rank="3"}', values: 9+0x20}
      - {series: 'landfall_messages_received_total{job="j",rank="3"}', values: 0+100x20}
      - {series: 'landfall_corrupt_frames_total{job="j",rank="3"}', values: 2+0x20}
      - {series: 'landfall_refusals_total{job="j",rank="3"}', values: 5+0x20}
      - {series: 'landfall_progress_wait_seconds_total{job="j",rank="3"}', values: 0+1x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: LandfallRankLost}
      - {eval_time: 20m, alertname: LandfallJobStuck}
      - {eval_time: 20m, alertname: LandfallCorruptFrames}
      - {eval_time: 20m, alertname: LandfallEarlyBudgetFull}
      - {eval_time: 20m, alertname: LandfallProgressStarved}

  - name: Each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'landfall_peers{state="lost",job="j",rank="3"}', values: 0+0x10 1+0x40}
      - {series: 'landfall_pending_operations{job="j",rank="3"}', values: 9+0x20}
      - {series: 'landfall_messages_received_total{job="j",rank="3"}', values: 100+0x20}
      - {series: 'landfall_corrupt_frames_total{job="j",rank="3"}', values: 0+1x20}
      - {series: 'landfall_refusals_total{job="j",rank="3"}', values: 0+50x20}
      - {series: 'landfall_progress_wait_seconds_total{job="j",rank="3"}', values: 0+30x20}
    alert_rule_test:
      - eval_time: 20m
        alertname: LandfallRankLost
        exp_alerts:
          - exp_labels: {job: j, severity: critical}
            exp_annotations:
              summary: A rank has been lost and not readmitted. Run landfall status.
      - {eval_time: 40m, alertname: LandfallRankLost}
      - eval_time: 20m
        alertname: LandfallJobStuck
        exp_alerts:
          - exp_labels: {job: j, severity: critical}
            exp_annotations:
              summary: Operations are pending, but no message arrives. Run landfall status.
      - eval_time: 20m
        alertname: LandfallCorruptFrames
        exp_alerts:
          - exp_labels: {job: j, rank: 3, severity: warning}
            exp_annotations:
              summary: Rank 3 repairs corrupt frames, which points to faulty hardware.
      - eval_time: 20m
        alertname: LandfallEarlyBudgetFull
        exp_alerts:
          - exp_labels: {job: j, rank: 3, severity: warning}
            exp_annotations:
              summary: Rank 3 keeps refusing messages that come before their receives.
      - eval_time: 20m
        alertname: LandfallProgressStarved
        exp_alerts:
          - exp_labels: {job: j, rank: 3, severity: warning}
            exp_annotations:
              summary: The progress threads of rank 3 often wait for a core.

  - name: A new job whose faults came before its first scrape
    interval: 1m
    input_series:
      - {series: 'landfall_peers{state="lost",job="j",rank="3"}', values: 1+0x20}
      - {series: 'landfall_pending_operations{job="j",rank="3"}', values: 9+0x20}
      - {series: 'landfall_messages_received_total{job="j",rank="3"}', values: 0+0x20}
      - {series: 'landfall_refusals_total{job="j",rank="3"}', values: 1+0x20}
      - {series: 'landfall_early_bytes{job="j",rank="3"}', values: 90+0x20}
      - {series: 'landfall_early_budget_bytes{job="j",rank="3"}', values: 100+0x20}
    alert_rule_test:
      - eval_time: 2m
        alertname: LandfallRankLost
        exp_alerts:
          - exp_labels: {job: j, severity: critical}
            exp_annotations:
              summary: A rank has been lost and not readmitted. Run landfall status.
      - {eval_time: 20m, alertname: LandfallRankLost}
      - {eval_time: 14m, alertname: LandfallJobStuck}
      - eval_time: 11m
        alertname: LandfallEarlyBudgetFull
        exp_alerts:
          - exp_labels: {job: j, rank: 3, severity: warning}
            exp_annotations:
              summary: Rank 3 keeps refusing messages that come before their receives.

  - name: Each alert waits for as long as the manual says, and no longer
    interval: 1m
    input_series:  # The scrape at 11 minutes is the first to show each fault.
      - {series: 'landfall_peers{state="lost",job="j",rank="3"}', values: 0+0x10 1+0x30}
      - {series: 'landfall_pending_operations{job="j",rank="3"}', values: 9+0x40}
      - {series: 'landfall_messages_received_total{job="j",rank="3"}', values: 0+10x10 100+0x30}
      - {series: 'landfall_corrupt_frames_total{job="j",rank="3"}', values: 0+0x10 1+0x30}
      - {series: 'landfall_refusals_total{job="j",rank="3"}', values: 0+0x10 50+50x30}
      - {series: 'landfall_progress_wait_seconds_total{job="j",rank="3"}', values: 0+0x10 40+40x30}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="LandfallRankLost",alertstate="firing"}', eval_time: 11m}
      - expr: count(ALERTS{alertname="LandfallRankLost",alertstate="firing"})
        eval_time: 12m
        exp_samples: [{value: 1}]
      - expr: count(ALERTS{alertname="LandfallRankLost",alertstate="firing"})
        eval_time: 24m
        exp_samples: [{value: 1}]
      - {expr: 'ALERTS{alertname="LandfallRankLost",alertstate="firing"}', eval_time: 26m}
      - {expr: 'ALERTS{alertname="LandfallJobStuck",alertstate="firing"}', eval_time: 25m}
      - expr: count(ALERTS{alertname="LandfallJobStuck",alertstate="firing"})
        eval_time: 27m
        exp_samples: [{value: 1}]
      - {expr: 'ALERTS{alertname="LandfallCorruptFrames",alertstate="firing"}', eval_time: 10m}
      - expr: count(ALERTS{alertname="LandfallCorruptFrames",alertstate="firing"})
        eval_time: 11m
        exp_samples: [{value: 1}]
      - {expr: 'ALERTS{alertname="LandfallEarlyBudgetFull",alertstate="firing"}', eval_time: 20m}
      - expr: count(ALERTS{alertname="LandfallEarlyBudgetFull",alertstate="firing"})
        eval_time: 21m
        exp_samples: [{value: 1}]
      - {expr: 'ALERTS{alertname="LandfallProgressStarved",alertstate="firing"}', eval_time: 15m}
      - expr: count(ALERTS{alertname="LandfallProgressStarved",alertstate="firing"})
        eval_time: 16m
        exp_samples: [{value: 1}]
