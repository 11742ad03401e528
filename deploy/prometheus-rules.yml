# For one run. Every coordinator reports it, so each rule aggregates over the instances.
groups:
  - name: swarmpipe
    rules:
      - alert: SwarmpipeUnreachable
        expr: max(up{job="swarmpipe"}) == 0 or absent(up{job="swarmpipe"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No coordinator reports a status, so alert_webhook may be silent too.
      - alert: SwarmpipeCoordinatorUnreachable
        expr: up{job="swarmpipe"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The coordinator at {{ $labels.instance }} reports no status."
      - alert: SwarmpipeNotSaving
        expr: max by (kind) (swarmpipe_alert{kind=~"quorum|saving|divergence"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The run has an alert of the kind {{ $labels.kind }}. `swarmpipe status` prints its remedy."
      - alert: SwarmpipeFault
        expr: max by (kind) (swarmpipe_alert{kind!~"quorum|saving|divergence"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The run has an alert of the kind {{ $labels.kind }}. `swarmpipe status` prints its remedy."
      - alert: SwarmpipeStageHasFewHosts
        expr: max by (stage) (swarmpipe_stage_live_hosts) < 5 and on () max(swarmpipe_goodput_tokens_per_second) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Stage {{ $labels.stage }} is on {{ $value }} hosts, and a save needs 3."
      - alert: SwarmpipeHeldoutLossRises
        expr: min(swarmpipe_heldout_loss) > min(swarmpipe_heldout_loss offset 6h) + 0.02
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: The held-out loss is higher than six hours ago.
      - alert: SwarmpipeAppealWaits
        expr: min(swarmpipe_open_appeals) > 0
        for: 1d
        labels: {severity: info}
        annotations:
          summary: Appeals have been open for a day. `swarmpipe admin appeals` lists them.
