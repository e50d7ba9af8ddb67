# Alert rules for splitpath. docs/operating/monitoring.md says what to do about each.
# Cluster metrics come from the current leader, so the rules drop the instance label.
groups:
  - name: splitpath
    rules:
      - record: splitpath:matched_share
        expr: |
          max by (job, tap) (splitpath_report_outcome_bytes{outcome="matched"})
            / (max by (job, tap) (splitpath_report_bytes) > 0)

      - alert: SplitpathTapStalled
        expr: max by (job, tap) (splitpath_alarm{kind="stalled_tap"}) > 0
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
        expr: max by (job, node) (splitpath_alarm{kind="node_down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.node }} is down.

      - alert: SplitpathCopiesMissing
        expr: max by (job) (splitpath_alarm{kind="missing_copies"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Some batches or blobs have fewer than two copies.

      - alert: SplitpathDataUnavailable
        expr: max by (job) (splitpath_alarm{kind="unavailable_data"}) > 0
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

      - alert: SplitpathQuietExporter
        expr: max by (job, tap) (splitpath_alarm{kind="quiet_exporter"}) > 0
        labels: {severity: critical}
        annotations:
          summary: An exporter of tap {{ $labels.tap }} has stopped sending.

      - alert: SplitpathSilentLink
        expr: max by (job, tap) (splitpath_alarm{kind="silent_link"}) > 0
        labels: {severity: critical}
        annotations:
          summary: Link {{ $labels.tap }} has no records, although its tap is running.

      - alert: SplitpathHighUtilization
        expr: max by (job, tap) (splitpath_alarm{kind="high_utilization"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Link {{ $labels.tap }} uses at least 90% of its capacity.

      - alert: SplitpathLostInput
        expr: max by (job, tap) (splitpath_alarm{kind="lost_input"}) > 0
        labels: {severity: warning}
        annotations:
          summary: Tap {{ $labels.tap }} has lost or rejected input.

      - alert: SplitpathRefusedFile
        expr: max by (job, tap) (splitpath_alarm{kind="refused_file"}) > 0
        labels: {severity: warning}
        annotations:
          summary: Tap {{ $labels.tap }} has refused a file.

      - alert: SplitpathFencingTaps
        expr: max by (job, tap) (splitpath_alarm{kind="fencing_taps"}) > 0
        labels: {severity: critical}
        annotations:
          summary: Several processes keep replacing each other as tap {{ $labels.tap }}.

      - alert: SplitpathQuietStandby
        expr: max by (job, tap) (splitpath_alarm{kind="quiet_standby"}) > 0
        labels: {severity: warning}
        annotations:
          summary: A standby of tap {{ $labels.tap }} lacks an export.

      - alert: SplitpathStandbyLost
        expr: max by (job, tap) (splitpath_tap_standbys) == 0 and max by (job, tap) (max_over_time(splitpath_tap_standbys[1d])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Tap {{ $labels.tap }} no longer has a standby.

      - alert: SplitpathLongRecords
        expr: max by (job, tap) (splitpath_alarm{kind="long_records"}) > 0
        labels: {severity: warning}
        annotations:
          summary: The records of tap {{ $labels.tap }} are so long that they flatten the 5-minute rates.

      - alert: SplitpathAmbiguousInput
        expr: max by (job, tap) (splitpath_alarm{kind="ambiguous_input"}) > 0
        labels: {severity: warning}
        annotations:
          summary: The input of tap {{ $labels.tap }} needs an option that settles its meaning.

      - alert: SplitpathImpossibleRecord
        expr: max by (job, tap) (splitpath_alarm{kind="impossible_record"}) > 0
        labels: {severity: critical}
        annotations:
          summary: Link {{ $labels.tap }} counts records that cannot be real.

      - alert: SplitpathAboveCapacity
        expr: max by (job, tap) (splitpath_alarm{kind="above_capacity"}) > 0
        labels: {severity: warning}
        annotations:
          summary: Link {{ $labels.tap }} counts traffic above its capacity.

      - alert: SplitpathCounterMismatch
        expr: max by (job, tap) (splitpath_alarm{kind="counter_mismatch"}) > 0
        labels: {severity: warning}
        annotations:
          summary: The flows of link {{ $labels.tap }} disagree with its interface counters.

      - alert: SplitpathUnreadCounters
        expr: max by (job, tap) (splitpath_alarm{kind="unread_counters"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The interface counters of link {{ $labels.tap }} cannot be polled.

      - alert: SplitpathStorageAlarm
        expr: max by (job) (splitpath_alarm{kind="storage"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The status has an alarm about a disk or stored data.

      - alert: SplitpathProcessingAlarm
        expr: max by (job) (splitpath_alarm{kind="processing"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The status has an alarm about processing.

      - alert: SplitpathZoneDependence
        expr: max by (job) (splitpath_alarm{kind="zone_dependence"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The cluster would not survive the loss of one of its zones.

      - alert: SplitpathExpiringCertificate
        expr: max by (job, tap, node) (splitpath_alarm{kind="expiring_certificate"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }}{{ $labels.tap }} expires within 90 days."

      - alert: SplitpathCertificateExpiresThisWeek
        expr: min by (job, tap, node) (splitpath_certificate_expiry_timestamp_seconds) - time() < 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.node }}{{ $labels.tap }} expires within 7 days."
