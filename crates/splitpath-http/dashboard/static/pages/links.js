// Links against capacity, and the 95th percentile statement.

/** @import {Column} from "../dom.js" */
import { fetchJson } from "../api.js";
import { createChart } from "../chart.js";
import { assignColors, CAPACITY_COLOR, THRESHOLD_COLOR } from "../colors.js";
import { createUtilisationBar, OUTCOME_CAPTION, OUTCOME_COLUMNS } from "../columns.js";
import { createParameterSelect } from "../controls.js";
import { loadCounterSection } from "../counters.js";
import { createRangeFooter, createRangeNotices, formatPeriod } from "../coverage.js";
import {
  createBadge,
  createCaption,
  createFigures,
  createLink,
  createNotice,
  createSection,
  createTable,
} from "../dom.js";
import {
  formatBillableRate,
  formatBytes,
  formatCount,
  formatExactRate,
  formatPercent,
  formatQuantity,
  formatRate,
} from "../format.js";
import { DIRECTION_RULES, fetchLinks, MISSING_RULES } from "../link-settings.js";
import { createRangeControls, pinRange } from "../range.js";
import { buildChangedUrl, buildPageUrl, getSelectionParameters } from "../route.js";
import { fetchSeries, listGapHighlights } from "../series.js";
import { formatTime } from "../time.js";

/** A month of 5-minute samples. */
const MAX_PERIOD_COUNT = 9000;
const DIRECTIONS = ["in", "out", "unknown"];

/** @type {Column<LinkUsage>} */
const NAME_COLUMN = {
  title: "Link or group",
  isText: true,
  render: ({ kind, name, links }) => [
    createLink(name, buildChangedUrl({ link: kind === "total" ? null : name })),
    kind !== "link" && [" ", createBadge(formatQuantity(links.length, "link"), "")],
  ],
};

/**
 * Returns the direction with the highest `rate` among those that the direction rule bills.
 * @type {(usage: LinkUsage, rule: string, rate: `${"p95" | "peak"}_bits_per_second` | "peak_utilisation_percent") => DirectionUsage & {name: string}}
 */
function findBusiestDirection(usage, rule, rate) {
  const directions = [
    { ...usage.inbound, name: "in" },
    { ...usage.outbound, name: "out" },
    { ...usage.unknown_direction, name: "without direction" },
  ];
  return (
    directions.find(({ name }) => name === rule) ??
    directions.sort((left, right) => (right[rate] ?? 0) - (left[rate] ?? 0))[0]
  );
}

/** @type {(usage: LinkUsage) => string} */
function describeCapacities({ capacity_periods: periods }) {
  return periods.map((period) => formatExactRate(period.bits_per_second)).join(", then ") || "–";
}

/** A link without samples has no rate, which differs from a rate of zero. @type {(column: Column<LinkUsage>) => Column<LinkUsage>} */
function requireSamples(column) {
  return { ...column, render: (usage) => (usage.sample_count > 0 ? column.render(usage) : "–") };
}

/** @type {(rule: string) => Column<LinkUsage>[]} */
function listStatementColumns(rule) {
  /** @type {(usage: LinkUsage) => number | null} */
  const getUtilisation = (usage) => findBusiestDirection(usage, rule, "p95_bits_per_second").p95_utilisation_percent;
  /** @type {(usage: LinkUsage) => DirectionUsage} */
  const getPeak = (usage) => findBusiestDirection(usage, rule, "peak_bits_per_second");
  /** @type {Column<LinkUsage>[]} */
  const rateColumns = [
    { title: "Utilisation", render: (usage) => formatPercent(getUtilisation(usage)) },
    { title: "", render: (usage) => createUtilisationBar(getUtilisation(usage)) },
    { title: "Billable rate", render: (usage) => formatBillableRate(usage.billable_bits_per_second) },
    { title: "95th in", render: (usage) => formatRate(usage.inbound.p95_bits_per_second) },
    { title: "95th out", render: (usage) => formatRate(usage.outbound.p95_bits_per_second) },
    { title: "Peak", render: (usage) => formatRate(getPeak(usage).peak_bits_per_second) },
    { title: "Time of the peak", render: (usage) => formatTime(getPeak(usage).peak_time) },
  ];
  return [NAME_COLUMN, ...rateColumns.map(requireSamples), { title: "Capacity", render: describeCapacities }];
}

/** @type {Column<LinkUsage>[]} */
const COVERAGE_COLUMNS = [
  NAME_COLUMN,
  { title: "Measured", render: (usage) => formatCount(usage.measured_sample_count) },
  { title: "Partial", render: (usage) => formatCount(usage.partial_sample_count) },
  { title: "Unmeasured", render: (usage) => formatCount(usage.unmeasured_sample_count) },
  {
    title: "Rate with unmeasured as zero",
    render: (usage) => formatBillableRate(usage.billable_with_missing_as_zero_bits_per_second),
  },
];

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadLinks({ link, direction_rule, missing, undirected }) {
  const selection = { link, direction_rule, missing, undirected };
  /** @type {Statement} */
  const statement = await fetchJson("statement", { ...getSelectionParameters(), ...selection });
  const { range } = statement;
  const [{ options }, results] = await Promise.all([fetchLinks(), loadResults(statement)]);
  const parameters = { ...pinRange(range), ...selection };
  return {
    title: link ? `Statement of ${link}` : "Links",
    subtitle: formatPeriod(range),
    exports: {
      Export: { path: "statement", parameters },
      "5-minute": { path: "statement", parameters: { ...parameters, table: "samples", format: "csv" } },
    },
    createControls: () => [
      ...createRangeControls(range),
      createParameterSelect("Link or group", "link", [["", "All links"], ...options]),
      createParameterSelect("Direction rule", "direction_rule", DIRECTION_RULES),
      createParameterSelect("Unmeasured intervals", "missing", MISSING_RULES),
    ],
    content: [createRangeNotices(range), results],
  };
}

/** @type {(statement: Statement) => Promise<Child>} */
async function loadResults(statement) {
  const { range, usage, link } = statement;
  const selected = usage.at(-1);
  if (!selected?.sample_count) return createCaption("This selection has no measured interval, and so no rate.");
  const query = { range, filters: { link }, maxPeriodCount: MAX_PERIOD_COUNT };
  const chart = await fetchSeries(
    { ...query, dimension: "direction" },
    DIRECTIONS,
    assignColors("direction", DIRECTIONS),
  );
  const thresholds = [
    { name: "Billable rate", color: THRESHOLD_COLOR, value: selected.billable_bits_per_second },
    ...selected.capacity_periods.map(({ from, to, bits_per_second: value }) => ({
      name: "Capacity",
      color: CAPACITY_COLOR,
      value,
      from,
      to,
    })),
  ];
  const reasons = new Set(usage.map((row) => row.unbillable_reason));
  const undirectedBytes = selected.unknown_direction.bytes;
  const tableOptions = { getKey: (/** @type {LinkUsage} */ row) => `${row.kind} ${row.name}`, selected };
  return [
    [...reasons].map((reason) => reason && createNotice(`No billable rate: ${reason}`, "warning")),
    statement.bill_notes.length > 0 && createBillNotice(statement),
    undirectedBytes > 0 && createNotice(`${formatBytes(undirectedBytes)} have no direction.`, "warning"),
    createUsageFigures(selected, statement.direction_rule),
    createSection(
      `Mean ${chart.stepDescription} rate of ${selected.name}`,
      createChart(chart, { thresholds, highlights: listGapHighlights(range) }),
    ),
    createSection(
      "95th percentile statement",
      createTable(usage, listStatementColumns(statement.direction_rule), tableOptions),
      createCaption(
        `Of ${formatQuantity(statement.sample_count, "five-minute sample")}, the percentile ignores the highest ${formatCount(statement.discarded_sample_count)}. Groups are summed per interval first.`,
      ),
      createCaption(`Billable rate: ${statement.direction_rule_description}.`),
      createCaption(`Byte definition: ${statement.byte_definition}.`),
    ),
    range.gaps.length > 0 && createSection("Samples", createTable(usage, COVERAGE_COLUMNS, tableOptions)),
    await loadCounterSection(statement),
    createSection(
      "Paths and inspection",
      createTable(
        usage,
        [NAME_COLUMN, { title: "Bytes", render: (row) => formatCount(row.bytes) }, ...OUTCOME_COLUMNS],
        tableOptions,
      ),
      createCaption(OUTCOME_CAPTION),
    ),
    createRangeFooter(range),
  ];
}

/** @type {(statement: Statement) => Child} */
function createBillNotice({ link, bill_notes: notes }) {
  const text = link
    ? notes.join(" ")
    : "Bills follow the periods and rules of their contracts, and can have other rates.";
  return createNotice(text, "", createLink("Show the bills", buildPageUrl("bills", { link })));
}

/** @type {(usage: LinkUsage, rule: string) => Child} */
function createUsageFigures(usage, rule) {
  const { capacity_bits_per_second: capacity, busy_hour: busyHour } = usage;
  const busiest = findBusiestDirection(usage, rule, "p95_bits_per_second");
  const peak = findBusiestDirection(usage, rule, "peak_bits_per_second");
  const fullest = findBusiestDirection(usage, rule, "peak_utilisation_percent");
  /** At one capacity, this is at the time of the peak rate. @type {[string, string, Child][]} */
  const peakUtilisation = [
    [
      "Peak utilisation",
      formatPercent(fullest.peak_utilisation_percent),
      `${fullest.name}, at ${formatTime(fullest.peak_utilisation_time)}`,
    ],
  ];
  return createFigures([
    ["Billable rate", formatBillableRate(usage.billable_bits_per_second), usage.name],
    [
      "Utilisation at the 95th percentile",
      formatPercent(busiest.p95_utilisation_percent),
      capacity === null
        ? createLink("Set the capacities", buildPageUrl("settings"))
        : `${busiest.name}, of ${usage.capacity_periods.length > 1 ? "the capacity at each time: " : ""}${describeCapacities(usage)}`,
    ],
    ["Peak 5-minute rate", formatRate(peak.peak_bits_per_second), `${peak.name}, at ${formatTime(peak.peak_time)}`],
    ...(usage.capacity_periods.length > 1 ? peakUtilisation : []),
    [
      "Mean of the busiest hour",
      formatRate(busyHour?.bits_per_second ?? null),
      busyHour && `${busyHour.direction}, from ${formatTime(busyHour.start)}`,
    ],
    ["Volume", formatBytes(usage.bytes), formatQuantity(usage.bytes, "byte")],
  ]);
}
