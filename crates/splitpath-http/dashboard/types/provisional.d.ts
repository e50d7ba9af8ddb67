// The parts of provisional traffic that the dashboard reads.

type Direction = "in" | "out" | "unknown";

/** A column that the rows are not grouped by is null, and is not read. */
interface ProvisionalRow {
  time: string;
  link: string;
  direction: Direction;
  label: string;
  bytes: bigint;
  bits_per_second: number;
}

interface ProvisionalLink {
  link: string;
  state: "live" | "silent" | "outage" | "stopped" | "files";
  complete_until: string | null;
  bytes: bigint | null;
  capacity_bits_per_second: number | null;
  rate: ({ time: string; utilization_percent: number | null } & Record<`${Direction}_bits_per_second`, number>) | null;
}

interface ProvisionalTraffic {
  from: string;
  now: string;
  rows: ProvisionalRow[];
  links: ProvisionalLink[];
  notes: string[];
}
