// The parts of contracts, bills, disputes and plans that the dashboard reads. Money is a decimal string.

interface ContractTerms {
  currency: string;
  commit_bits_per_second: number;
  price: string;
  tiers: { above_bits_per_second: number; price: string }[];
  billing_day: number;
  billing_zone: string;
  direction_rule: string;
  percentile: string;
  framing_bytes: bigint;
  missing: string;
  max_ratio: string | null;
}

interface DatedContract {
  link: string;
  period: EffectivePeriod;
  terms: ContractTerms;
}

type Voiding = { voided_at: string; reason: string } | null;

interface BillEffect extends Record<`${"old" | "new"}_${"total" | "currency"}` | "error", string | null> {
  link: string;
  month: string;
  bill_number: number | null;
  adjustment_number: number | null;
}

interface BillingOutcome {
  message: string;
  digest: string;
  effects: BillEffect[];
  warnings: string[];
  contracts: DatedContract[];
}

interface BillSummary {
  voiding: Voiding;
  number: number;
  link: string;
  month: string;
  issued_at: string;
  currency: string;
  total: string;
  adjusted_total: string;
  pending_adjustment: string | null;
  adjustment_error: string | null;
  is_complete: boolean;
}

interface ChargeSegment extends TimeRange, SampleCounts {
  terms: ContractTerms;
  interval_count: number;
  period_interval_count: number;
  billable_bits_per_second: number | null;
  ratio: string | null;
  exceeds_max_ratio: boolean;
  lines: { kind: string; above_bits_per_second: number; bits_per_second: number; price: string; amount: string }[];
}

interface Charges {
  currency: string;
  total: string;
  is_complete: boolean;
  as_of: number;
  samples_digest: string;
  segments: ChargeSegment[];
}

interface Bill {
  number: number | null;
  issued_at: string | null;
  charges: Charges;
  adjustments: {
    number: number;
    issued_at: string | null;
    amount: string;
    reason: string;
    charges: Charges;
    sample_changes: (TimeRange & { links: string[]; reason: string })[];
  }[];
  draft_digest: string | null;
  voiding: Voiding;
  void_numbers: number[];
  adjusted_total: string;
  adjustment_error: string | null;
  samples: { time: string; in_bits_per_second: number | null; out_bits_per_second: number | null }[];
  range: Coverage;
}

type RatePair = [inbound: number, outbound: number] | null;

interface Dispute extends Record<`${"own" | "peer" | "difference" | "unexplained"}_bits_per_second`, number> {
  difference_percent: number;
  unexplained_percent: number;
  unexplained_description: string | null;
  causes: { cause: string; description: string; bits_per_second: number; percent: number }[];
  notes: string[];
  differing_ranges: (TimeRange & { agreement: string; interval_count: number })[];
  samples: { time: string; own: RatePair; peer: RatePair }[];
  range: Coverage;
}

type CrossingDates = Record<"earliest" | "expected" | "latest", string | null>;

interface LinkOutlook {
  kind: string;
  name: string;
  capacity_bits_per_second: number | null;
  p95_bits_per_second: number | null;
  utilisation_percent: number | null;
  trend: {
    model: string;
    growth_percent_per_year: number;
    forecast: ({ start: string } & Record<`${"" | "low_" | "high_"}bits_per_second`, number>)[];
  } | null;
  upgrade: CrossingDates;
  capacity_periods: LinkUsage["capacity_periods"];
  notes: string[];
  weeks: { start: string; p95_bits_per_second: number | null }[];
  failures: {
    failed_link: string;
    remaining_capacity_bits_per_second: number | null;
    utilisation_percent: number | null;
    overload: CrossingDates;
  }[];
}

interface CapacityPlan {
  threshold_percent: number;
  outlooks: LinkOutlook[];
  range: Coverage;
}

interface RateChange extends Record<`${"" | "baseline_" | "change_"}bits_per_second`, number> {
  name: string;
  label: string | null;
  change_percent: number | null;
}

interface Comparison extends Record<"applications" | "labels" | "links", RateChange[]> {
  total: RateChange;
  baseline: Coverage;
  range: Coverage;
}

interface BreakdownEntry {
  name: string;
  bytes: bigint;
  rule: string;
}

interface Breakdown {
  report_bytes: bigint;
  servers: Record<"domains" | "prefixes" | "ports", BreakdownEntry[]> &
    Record<"examined_bytes" | "unexamined_bytes", bigint> & { is_sampled: boolean; key_count: number };
  range: Coverage;
}

interface NetworkSaving {
  remote_as: number;
  remote_as_name: string | null;
  bytes: bigint;
  billable_after: number;
  amount_saved: string;
  bounds: { max_amount_saved: string } | null;
}

interface Savings {
  link: string;
  currency: string;
  billable_before: number;
  amount_before: string;
  amount_saved: string;
  networks: NetworkSaving[];
  range: Coverage;
}
