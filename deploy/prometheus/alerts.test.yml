# Run with: promtool test rules alerts.test.yml
# Each alert is silent at 4 minutes and fires at 20.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: splitpath_alarm{kind="stalled_tap", tap="east", instance="a"}
        values: _x6 1x11 stale
      - series: splitpath_alarm{kind="stalled_tap", tap="east", instance="b"}
        values: _x18 1x5
      - series: splitpath_alarm{kind="stalled_tap"}
        values: 0x20
    alert_rule_test:
      - {eval_time: 4m, alertname: SplitpathTapStalled}
      - eval_time: 20m
        alertname: SplitpathTapStalled
        exp_alerts:
          - exp_labels: {severity: critical, tap: east}
            exp_annotations:
              summary: The watermark of tap east has stopped, and reports wait for it.
  - interval: 1m
    input_series:
      - series: splitpath_alarm{kind="missing_copies"}
        values: 0x5 1x15
    alert_rule_test:
      - {eval_time: 4m, alertname: SplitpathCopiesMissing}
      - eval_time: 20m
        alertname: SplitpathCopiesMissing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Some batches or blobs have fewer than two copies.
  - interval: 1m
    input_series:
      - series: splitpath_report_outcome_bytes{tap="east", outcome="matched"}
        values: 95x17 80x3
      - series: splitpath_report_bytes{tap="east"}
        values: 100x20
    alert_rule_test:
      - {eval_time: 4m, alertname: SplitpathMatchedShareFalling}
      - eval_time: 20m
        alertname: SplitpathMatchedShareFalling
        exp_alerts:
          - exp_labels: {severity: warning, tap: east}
            exp_annotations:
              summary: The matched share of tap east is over 5 points below its daily mean.
  - interval: 1m
    input_series:
      - series: splitpath_report_outcome_bytes{tap="east", outcome="shed"}
        values: 0x10 5x10
    alert_rule_test:
      - {eval_time: 4m, alertname: SplitpathShedding}
      - eval_time: 20m
        alertname: SplitpathShedding
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Classification was skipped for lack of CPU, and is not restored yet.
  - interval: 1m
    input_series:
      - series: splitpath_disk_used_bytes{instance="a", kind="log"}
        values: 60x10 75x10
      - series: splitpath_disk_used_bytes{instance="a", kind="blobs"}
        values: 10x20
      - series: splitpath_disk_capacity_bytes{instance="a"}
        values: 100x20
    alert_rule_test:
      - {eval_time: 4m, alertname: SplitpathDiskFilling}
      - eval_time: 20m
        alertname: SplitpathDiskFilling
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: Node a uses over 80% of its space, and refuses batches at 85%.
  - interval: 1m
    input_series:
      - series: splitpath_tap_standbys{tap="paired"}
        values: 1x10 0x10
      - series: splitpath_tap_standbys{tap="single"}
        values: 0x20
    alert_rule_test:
      - {eval_time: 13m, alertname: SplitpathStandbyLost}
      - eval_time: 20m
        alertname: SplitpathStandbyLost
        exp_alerts:
          - exp_labels: {severity: warning, tap: paired}
            exp_annotations:
              summary: Tap paired no longer has a standby.
  - interval: 1m
    input_series:
      - series: splitpath_alarm{kind="silent_link", tap="east", instance="a"}
        values: _x5 1x15
      - series: splitpath_alarm{kind="high_utilization", tap="west", instance="a"}
        values: _x5 1x15
      - series: splitpath_alarm{kind="high_utilization", tap="burst", instance="a"}
        values: _x17 1x3
    alert_rule_test:
      - {eval_time: 4m, alertname: SplitpathSilentLink}
      - eval_time: 5m
        alertname: SplitpathSilentLink
        exp_alerts:
          - exp_labels: {severity: critical, tap: east}
            exp_annotations:
              summary: Link east has no records, although its tap is running.
      - {eval_time: 9m, alertname: SplitpathHighUtilization}
      - eval_time: 20m
        alertname: SplitpathHighUtilization
        exp_alerts:
          - exp_labels: {severity: warning, tap: west}
            exp_annotations:
              summary: Link west uses at least 90% of its capacity.
