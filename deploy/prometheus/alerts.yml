# Alert rules for splitpath. docs/monitoring.md says what to do about each.
# Cluster metrics come from the current leader, so the rules drop the instance label.
groups:
  - name: splitpath
    rules:
      - record: splitpath:matched_share
        expr: |
          max by (job, tap) (splitpath_report_outcome_bytes{outcome="matched"})
            / (max by (job, tap) (splitpath_report_bytes) > 0)

      - alert: SplitpathTapStalled
        expr: |
          max by (job, tap) (splitpath_tap_watermark_timestamp_seconds)
            == max by (job, tap) (splitpath_tap_watermark_timestamp_seconds offset 5m)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The watermark of tap {{ $labels.tap }} has stopped, and reports wait for it.

      - alert: SplitpathNodeNotReady
        expr: splitpath_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.instance }} has no leader or has not caught up.

      - alert: SplitpathNodeDown
        expr: max by (job, node) (splitpath_member_up) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} is down.

      - alert: SplitpathCopiesMissing
        expr: max by (job) (splitpath_under_replicated_batches + splitpath_under_replicated_blobs) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Some batches or blobs have fewer than two copies.

      - alert: SplitpathDataUnavailable
        expr: max by (job) (splitpath_unavailable_batches + splitpath_unavailable_blobs) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some batches or blobs are on no reachable node.

      - alert: SplitpathReportOverdue
        expr: max by (job) (splitpath_ready_timestamp_seconds - splitpath_published_timestamp_seconds) > 3900
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: An hour has closed, but its report is not published.

      - alert: SplitpathMatchedShareFalling
        expr: splitpath:matched_share < avg_over_time(splitpath:matched_share[1d]) - 0.05
        labels: {severity: warning}
        annotations:
          summary: The matched share of tap {{ $labels.tap }} is over 5 points below its daily mean.

      - alert: SplitpathShedding
        expr: max by (job) (splitpath_report_outcome_bytes{outcome="shed"}) > 0
        labels: {severity: warning}
        annotations:
          summary: Classification was skipped for lack of CPU, and is not restored yet.

      - alert: SplitpathInputDefects
        expr: |
          max by (job, tap, kind) (splitpath_tap_input_defects)
            > max by (job, tap, kind) (splitpath_tap_input_defects offset 15m)
        labels: {severity: warning}
        annotations:
          summary: Tap {{ $labels.tap }} has input that it cannot count ({{ $labels.kind }}).

      - alert: SplitpathDiskFilling
        expr: sum without (kind) (splitpath_disk_used_bytes) > 0.8 * splitpath_disk_capacity_bytes
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Node {{ $labels.instance }} uses over 80% of its space, and refuses batches at 85%.

      - alert: SplitpathDiskErrors
        expr: increase(splitpath_disk_errors_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.instance }} has disk errors or damaged files.
