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
type Dimension = "label" | "application" | "link" | "direction";
type QueryParameters = Record<string, string | number | null | undefined>;
type Child = Node | string | null | false;

interface Coverage {
  from: string;
  to: string;
  time_zone: string;
  as_of: number;
  links_version: number;
  is_estimate: boolean;
  source_quality: SourceQuality;
  notes: string[];
  empty_hour_count: number;
  unpublished_hours: string[];
  versions: { hour: string; version: number }[];
}

/** A column that the report is not grouped by is null, and is not read. */
interface TrafficRow extends Counters, Record<Dimension | "time", string> {
  bits_per_second: number;
}

interface TrafficReport extends ReportTotals {
  rows: TrafficRow[];
  range: Coverage;
}

interface LinkUsage {
  kind: "link" | "group" | "total";
  name: string;
  links: string[];
  bytes: bigint;
  billable_bits_per_second: number;
  inbound: { p95_bits_per_second: number };
  outbound: { p95_bits_per_second: number };
  unknown_direction: { bytes: bigint };
  busy_hour: { start: string; direction: string; bits_per_second: number } | null;
  capacity_bits_per_second: number | null;
  p95_utilisation_percent: number | null;
  peak_utilisation_percent: number | null;
  outcomes: Outcomes;
}

interface Statement {
  direction_rule_description: string;
  byte_definition: string;
  sample_count: number;
  discarded_sample_count: number;
  usage: LinkUsage[];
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

interface ClusterStatus {
  nodes: { name: string; address: string; state: string; role: string; partitions: number }[];
  taps: {
    name: string;
    watermark: string | null;
    unchanged_seconds: number | null;
    source_quality: SourceQuality;
    last_change: string | null;
    clock_offset_ms: number | null;
  }[];
  processed_until: string | null;
  published_until: string | null;
  correction: { reason: string; completed_fraction: number } | null;
  replication: {
    under_replicated_batch_count: number;
    under_replicated_blob_count: number;
    disks: Record<string, Record<`${"log" | "blob" | "capacity"}_bytes`, bigint> | undefined>;
  };
  waiting_for: string;
  alarms: string[];
}
