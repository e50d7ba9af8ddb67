// The parts of the API's responses that the dashboard reads. Counters are bigint; see static/api.js.

interface Counters {
  bytes: bigint;
  packets: bigint;
  flows: bigint;
}

interface ReportTotals {
  total_bytes: bigint;
  total_packets: bigint;
  total_flows: bigint;
}

type SourceQuality = Record<string, number | bigint>;
type Outcomes = Record<`${"matched" | "split" | "one_sided" | "bypassed" | "shed"}_bytes`, bigint>;
type CellDimension = "label" | "application" | "link" | "direction";
type Dimension = CellDimension | "remote-as" | "evidence" | "reverse-link";

interface TimeRange {
  from: string;
  to: string;
}

type SampleCounts = Record<`${"measured" | "partial" | "unmeasured"}_sample_count`, number>;

interface Coverage extends TimeRange, SampleCounts {
  is_complete: boolean;
  gaps: (TimeRange & { link: string; coverage: "partial" | "unmeasured" })[];
  time_zone: string;
  as_of: number;
  links_version: number;
  is_estimate: boolean;
  source_quality: SourceQuality;
  notes: string[];
  empty_hour_count: number;
  unpublished_hours: string[];
  versions: { hour: string; version: number; digest: string }[];
}

/** A column that the report is not grouped by is null, and is not read. */
interface TrafficRow extends Counters, Record<CellDimension | "time" | "evidence", string> {
  bits_per_second: number;
  remote_as: number | "other" | "unknown";
  remote_as_name: string | null;
  reverse_link: string | null;
  bounds: { min_bytes: bigint; max_bytes: bigint } | null;
}

interface TrafficReport extends ReportTotals {
  rows: TrafficRow[];
  range: Coverage;
}

interface DirectionUsage {
  bytes: bigint;
  p95_bits_per_second: number;
  peak_bits_per_second: number;
  peak_time: string | null;
  peak_utilisation_percent: number | null;
  peak_utilisation_time: string | null;
  p95_utilisation_percent: number | null;
}

interface LinkUsage extends SampleCounts, Record<"inbound" | "outbound" | "unknown_direction", DirectionUsage> {
  kind: "link" | "group" | "total";
  name: string;
  links: string[];
  bytes: bigint;
  billable_bits_per_second: number | null;
  billable_with_missing_as_zero_bits_per_second: number | null;
  unbillable_reason: string | null;
  sample_count: number;
  busy_hour: { start: string; direction: string; bits_per_second: number } | null;
  capacity_bits_per_second: number | null;
  capacity_periods: (TimeRange & { bits_per_second: number })[];
  outcomes: Outcomes;
}

interface Statement {
  link: string | null;
  direction_rule: string;
  direction_rule_description: string;
  byte_definition: string;
  sample_count: number;
  discarded_sample_count: number;
  usage: LinkUsage[];
  bill_notes: string[];
  checked_periods: (TimeRange & { link: string })[];
  range: Coverage;
}

interface VersionInfo {
  hour: string;
  version: number;
  publication: number;
  reason: string;
  published_at: string | null;
  digest: string;
  rules_digests: string[];
  notes: string[];
}

interface TapRow {
  tap: string;
  bytes: bigint;
  packets: bigint;
  withdrawn_bytes: bigint;
  added_bytes: bigint;
  row_bytes: bigint;
  row_packets: bigint;
  outcomes: Outcomes;
  source_quality: SourceQuality;
}

interface HourReport extends ReportTotals, Omit<VersionInfo, "publication"> {
  rows: (Counters & { label: string })[];
  taps: TapRow[];
  is_estimate: boolean;
}

interface Change extends Record<"old" | "new" | "change", Counters> {
  name: string;
}

interface HourDiff extends Record<"labels" | "applications" | "links", Change[]> {
  old_version: number;
  new_version: number;
  total: Change;
}

interface ReconciliationRow {
  link: string;
  direction: string;
  hour: string;
  counter_bytes: bigint;
  flow_bytes: bigint;
  framing_bytes: bigint;
  difference_percent: number | null;
  partial_interval_count: number;
}
