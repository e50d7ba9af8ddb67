// Each link's trend, the date of its next upgrade, and the load on a group that loses a link.

/** @import {Series} from "../chart.js" */
import { fetchJson } from "../api.js";
import { createChart } from "../chart.js";
import { CAPACITY_COLOR, REMAINDER_COLOR, THRESHOLD_COLOR } from "../colors.js";
import { createUtilisationBar } from "../columns.js";
import { createParameterInput, createParameterSelect } from "../controls.js";
import { createRangeFooter, createRangeNotices, formatPeriod } from "../coverage.js";
import { createBadge, createCaption, createLink, createSection, createTable } from "../dom.js";
import { formatExactRate, formatPercent, formatPercentChange, formatRate } from "../format.js";
import { fetchLinks } from "../link-settings.js";
import { parseInteger } from "../parse.js";
import { createTimeZoneSelect, pinRange } from "../range.js";
import { buildChangedUrl, getRoute } from "../route.js";
import { DAY_MS, formatTime } from "../time.js";

const WEEK_MS = 7 * DAY_MS;
const RATE_COLOR = "#2f6fde";

/** The node gives a date in the selected zone already. @type {(date: string | null) => string} */
function formatDate(date) {
  return formatTime(date?.slice(0, 10) ?? null, { dateStyle: "medium", timeZone: "UTC" });
}

/** @type {(dates: CrossingDates) => string} */
function formatUncertainty({ earliest, latest }) {
  if (earliest === null) return "–";
  if (earliest === latest) return formatDate(earliest);
  return latest === null ? `from ${formatDate(earliest)}` : `${formatDate(earliest)} to ${formatDate(latest)}`;
}

/** @type {(outlook: LinkOutlook, thresholdPercent: number) => Child} */
function createTrendSection({ name, weeks, trend, capacity_periods: capacities }, thresholdPercent) {
  const forecast = trend?.forecast ?? [];
  const startsMs = [...new Set([...weeks, ...forecast].map(({ start }) => Date.parse(start)))];
  const periods = startsMs.map((startMs, index) => ({ startMs, endMs: startsMs[index + 1] ?? startMs + WEEK_MS }));
  /** @type {<Row extends {start: string}>(rows: Row[], getRate: (row: Row) => number | null) => (number | null)[]} */
  const alignRates = (rows, getRate) => {
    const rates = new Map(rows.map((row) => [Date.parse(row.start), getRate(row)]));
    return startsMs.map((startMs) => rates.get(startMs) ?? null);
  };
  /** @type {Series[]} */
  const series = [
    { name: "Measured", color: RATE_COLOR, values: alignRates(weeks, (week) => week.p95_bits_per_second) },
    {
      name: "Forecast",
      color: RATE_COLOR,
      isDashed: true,
      values: alignRates(forecast, (week) => week.bits_per_second),
    },
    {
      name: "High",
      color: REMAINDER_COLOR,
      isDashed: true,
      values: alignRates(forecast, (week) => week.high_bits_per_second),
    },
    {
      name: "Low",
      color: REMAINDER_COLOR,
      isDashed: true,
      values: alignRates(forecast, (week) => week.low_bits_per_second),
    },
  ];
  const toMs = periods[periods.length - 1].endMs;
  const thresholds = capacities
    .filter(({ from }) => Date.parse(from) < toMs)
    .flatMap(({ from, to, bits_per_second: value }) => [
      { name: "Capacity", color: CAPACITY_COLOR, value, from, to },
      { name: `${thresholdPercent}%:`, color: THRESHOLD_COLOR, value: (value * thresholdPercent) / 100, from, to },
    ]);
  const chart = {
    fromMs: startsMs[0],
    toMs,
    periods,
    series: trend ? series : series.slice(0, 1),
  };
  return createSection(`Weekly 95th percentile of ${name}`, createChart(chart, { thresholds }));
}

/** Sorts the earliest date first, and a missing one last. @type {(left: CrossingDates, right: CrossingDates) => number} */
function compareDates(left, right) {
  return (left.expected ?? "9").localeCompare(right.expected ?? "9");
}

/** @typedef {LinkOutlook["failures"][0] & {group: string, isOverloaded: boolean}} FailureRow */

/** Returns the most urgent failure first. @type {(outlooks: LinkOutlook[]) => FailureRow[]} */
function listFailures(outlooks) {
  const rows = outlooks.flatMap(({ name, failures }) =>
    failures.map((failure) => ({
      ...failure,
      group: name,
      isOverloaded: (failure.utilisation_percent ?? 0) > 100 || failure.remaining_capacity_bits_per_second === 0,
    })),
  );
  return rows.sort(
    (left, right) =>
      Number(right.isOverloaded) - Number(left.isOverloaded) ||
      (left.isOverloaded ? 0 : compareDates(left.overload, right.overload)) ||
      (right.utilisation_percent ?? 0) - (left.utilisation_percent ?? 0),
  );
}

/** @type {(rows: FailureRow[]) => Child} */
function createFailureSection(rows) {
  const table = createTable(rows, [
    { title: "Group", isText: true, render: (row) => `${row.group} without ${row.failed_link}` },
    { title: "Load on the rest", render: (row) => formatPercent(row.utilisation_percent) },
    {
      title: "",
      render: (row) =>
        row.isOverloaded ? createBadge("overloaded today", "bad") : createUtilisationBar(row.utilisation_percent),
    },
    { title: "Remaining capacity", render: (row) => formatExactRate(row.remaining_capacity_bits_per_second) },
    { title: "Overloaded from", render: (row) => formatDate(row.overload.expected) },
    { title: "Likely range", render: (row) => formatUncertainty(row.overload) },
  ]);
  return rows.length > 0 && createSection("If one link fails", table);
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadCapacity({ link, threshold, history_start, time_zone, as_of, links_version }) {
  /** @type {CapacityPlan} */
  const { outlooks, range, threshold_percent } = await fetchJson("capacity", {
    from: history_start,
    threshold,
    time_zone,
    as_of,
    links_version,
  });
  const { options } = await fetchLinks();
  const byUrgency = outlooks.toSorted(
    (left, right) =>
      compareDates(left.upgrade, right.upgrade) || (right.utilisation_percent ?? 0) - (left.utilisation_percent ?? 0),
  );
  const failures = listFailures(outlooks);
  const failsToday = failures.some((failure) => failure.isOverloaded);
  const selected = outlooks.find(({ name }) => name === link) ?? byUrgency.at(0);
  /** @type {(outlook: LinkOutlook) => Child} */
  const renderUpgradeDate = ({ upgrade, utilisation_percent: percent }) =>
    (percent ?? 0) >= threshold_percent ? createBadge("due now", "bad") : formatDate(upgrade.expected);
  const table = createTable(
    byUrgency,
    [
      { title: "Link or group", isText: true, render: ({ name }) => createLink(name, buildChangedUrl({ link: name })) },
      { title: `Reaches ${threshold_percent}%`, render: renderUpgradeDate },
      { title: "Utilisation", render: (row) => formatPercent(row.utilisation_percent) },
      { title: "", render: (row) => createUtilisationBar(row.utilisation_percent) },
      { title: "Likely range", render: (row) => formatUncertainty(row.upgrade) },
      { title: "Growth per year", render: (row) => formatPercentChange(row.trend?.growth_percent_per_year ?? null, 0) },
      { title: "Last week's 95th", render: (row) => formatRate(row.p95_bits_per_second) },
      { title: "Capacity", render: (row) => formatExactRate(row.capacity_bits_per_second) },
    ],
    { selected, getKey: (row) => row.name },
  );
  const notes = Map.groupBy(
    outlooks.flatMap(({ name, notes }) => notes.map((note) => ({ name, note }))),
    (row) => row.note,
  );
  const captions = [...notes].map(([note, rows]) =>
    createCaption(`${rows.map((row) => row.name).join(", ")}: ${note}`),
  );
  return {
    title: "Capacity",
    subtitle: `From the history of ${formatPeriod(range)}`,
    exports: { Export: { path: "capacity", parameters: { ...pinRange(range), threshold } } },
    createControls: () => [
      createParameterSelect("Link or group", "link", [["", "Most urgent"], ...options]),
      createParameterInput(
        "Upgrade at, in percent",
        "threshold",
        "number",
        getRoute().parameters.threshold ?? `${threshold_percent}`,
        { parse: (text) => parseInteger(text, 1, 100) },
      ),
      createParameterInput(
        "History from",
        "history_start",
        "date",
        getRoute().parameters.history_start ?? range.from.slice(0, 10),
        { isOptional: true },
      ),
      createTimeZoneSelect(),
    ],
    content: [
      createRangeNotices(range),
      failsToday && createFailureSection(failures),
      selected && selected.weeks.length > 0 && createTrendSection(selected, threshold_percent),
      createSection("Upgrades", table, captions),
      !failsToday && createFailureSection(failures),
      createRangeFooter(range),
    ],
  };
}
