# Alert rules for the page /metrics, which each rank serves when LANDFALL_METRICS is set.
# Many ranks see the same fault, so most rules give one alert for the whole job.
groups:
  - name: landfall
    rules:
      # A retired rank stays lost for good, so the alert is for a rise, and ends by itself.
      # A new series has risen from 0.
      - alert: LandfallRankLost
        expr: >
          max by (job) (landfall_peers{state="lost"} > min_over_time(landfall_peers{state="lost"}[15m])
          or (landfall_peers{state="lost"} > 0 unless landfall_peers{state="lost"} offset 15m))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A rank has been lost and not readmitted. Run landfall status.

      - alert: LandfallJobStuck
        expr: >
          sum by (job) (landfall_pending_operations) > 0
          and sum by (job) (increase(landfall_messages_received_total[2m])) == 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: Operations are pending, but no message arrives. Run landfall status.

      - alert: LandfallCorruptFrames
        expr: sum by (job, rank) (increase(landfall_corrupt_frames_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Rank {{ $labels.rank }} repairs corrupt frames, which points to faulty hardware.

      # A refusal is counted once, however long its sender then waits for the budget to drain.
      - alert: LandfallEarlyBudgetFull
        expr: >
          sum by (job, rank) (increase(landfall_refusals_total[2m])) > 0
          or (sum by (job, rank) (landfall_refusals_total) > 0
          and max by (job, rank) (landfall_early_bytes)
          > max by (job, rank) (landfall_early_budget_bytes) / 2)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Rank {{ $labels.rank }} keeps refusing messages that come before their receives.

      - alert: LandfallProgressStarved
        expr: sum by (job, rank) (rate(landfall_progress_wait_seconds_total[2m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The progress threads of rank {{ $labels.rank }} often wait for a core.
