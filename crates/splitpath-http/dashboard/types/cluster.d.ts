// The parts of the status and the settings that the dashboard reads.

interface TapStatus {
  name: string;
  watermark: string | null;
  unchanged_seconds: number | null;
  source_quality: SourceQuality;
  last_change: string | null;
  clock_offset_ms: number | null;
  standby_count: number;
  extra_delay_seconds: number;
  exporters: {
    exporter: string;
    bytes: bigint;
    quiet_seconds: number | null;
    counted_from: string | null;
    interfaces: { interface: string; name: string | null; link: string | null; in_bytes: bigint; out_bytes: bigint }[];
  }[];
}

interface ClusterStatus {
  nodes: { name: string; address: string; state: string; role: string; zone: string | null; partitions: number }[];
  taps: TapStatus[];
  publication: number;
  links_version: number;
  billing_version: number;
  conditions: { kind: string; node: string | null; severity: "critical" | "warning"; message: string }[];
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

type EffectivePeriod = Record<"from" | "to", string | null>;

interface LinkSettings {
  version: number;
  groups: Record<string, string[]>;
  history: {
    kind: "capacity" | "group" | "outage";
    name: string;
    period: EffectivePeriod;
    capacity_bits_per_second: number | null;
    links: string[] | null;
  }[];
}
