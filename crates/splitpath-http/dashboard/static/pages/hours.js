// The list of a range's hours.

/** @import {Column} from "../dom.js" */
import { fetchJson } from "../api.js";
import { assignColors, REMAINDER_COLOR } from "../colors.js";
import { createEqualityBadge, sumUnclassifiedBytes } from "../columns.js";
import { createRangeFooter, createRangeNotices, formatGapLinks, formatPeriod } from "../coverage.js";
import {
  createBadge,
  createBar,
  createGroup,
  createLegendEntry,
  createLink,
  createNotice,
  createSection,
  createTable,
} from "../dom.js";
import { computePercent, formatBytes, formatCount, formatQuantity, formatShare, sumBytes } from "../format.js";
import { createRangeControls } from "../range.js";
import { buildPageUrl, getSelectionParameters } from "../route.js";
import { formatTime, HOUR_MS } from "../time.js";

/** One published hour, or `hourCount` consecutive ones without records. @typedef {{startMs: number, hourCount: number, report?: HourReport}} HourRow */

/** The longest month. */
const MAX_HOUR_COUNT = 745;

/** Returns rows that cover `fromMs` to `toMs`, the latest first. @type {(reports: HourReport[], fromMs: number, toMs: number) => HourRow[]} */
function listRows(reports, fromMs, toMs) {
  /** @type {HourRow[]} */
  const rows = [];
  let nextMs = fromMs;
  for (const report of [...reports, undefined]) {
    const startMs = report ? Date.parse(report.hour) : toMs;
    if (startMs > nextMs) rows.push({ startMs: nextMs, hourCount: Math.ceil((startMs - nextMs) / HOUR_MS) });
    if (report) rows.push({ startMs, hourCount: 1, report });
    nextMs = startMs + HOUR_MS;
  }
  return rows.reverse();
}

/** @type {(reports: HourReport[], labels: string[], getColor: (label: string) => string, range: Coverage) => Column<HourReport>[]} */
function listReportColumns(reports, labels, getColor, range) {
  const gaps = range.gaps.map((gap) => ({ ...gap, startMs: Date.parse(gap.from), endMs: Date.parse(gap.to) }));
  /** @type {(hour: HourReport) => Coverage["gaps"]} */
  const listGaps = ({ hour }) => {
    const hourMs = Date.parse(hour);
    return gaps.filter(({ startMs, endMs }) => startMs < hourMs + HOUR_MS && hourMs < endMs);
  };
  const maxBytes = BigInt(Math.max(0, ...reports.map((hour) => Number(hour.total_bytes))));
  /** @type {(hour: HourReport) => Child} */
  const renderLabelBar = (hour) => {
    const ordered = hour.rows.toSorted((left, right) => labels.indexOf(left.label) - labels.indexOf(right.label));
    return createBar(
      ordered.map(({ label, bytes }) => ({
        percent: computePercent(bytes, maxBytes),
        color: getColor(label),
        title: `${label} ${formatShare(bytes, hour.total_bytes)}`,
      })),
    );
  };
  return [
    { title: "Volume", render: (hour) => `${hour.is_estimate ? "≈ " : ""}${formatBytes(hour.total_bytes)}` },
    { title: "", render: renderLabelBar },
    { title: "Bytes", render: (hour) => formatCount(hour.total_bytes) },
    { title: "Flows", render: (hour) => formatCount(hour.total_flows) },
    { title: "Unclassified", render: (hour) => formatShare(sumUnclassifiedBytes(hour), hour.total_bytes) },
    {
      title: "Tap counters",
      render: (hour) => createEqualityBadge(sumBytes(hour.taps) === sumBytes(hour.rows), listGaps(hour).length === 0),
    },
    {
      title: "Missing data",
      isProse: true,
      render: (hour) => listGaps(hour).length > 0 && createBadge(formatGapLinks(listGaps(hour)), "warning"),
    },
  ];
}

/** @type {(row: HourRow) => Child} */
function renderVersion({ report, hourCount }) {
  if (!report) return createBadge(`${formatQuantity(hourCount, "hour")} without records`, "warning");
  return report.version > 1 ? createBadge(`${report.version}: ${report.reason}`, "warning") : createBadge("1", "");
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadHours({ as_of }) {
  /** @type {[TrafficReport, ClusterStatus]} */
  const [{ range, rows }, status] = await Promise.all([
    fetchJson("traffic", getSelectionParameters()),
    fetchJson("status"),
  ]);
  // A range can start within an hour, and `hours` selects the hours that start in its range.
  const from = new Date(Math.floor(Date.parse(range.from) / HOUR_MS) * HOUR_MS).toISOString();
  const parameters = { from, to: range.to, as_of };
  const isTruncated = range.versions.length > MAX_HOUR_COUNT;
  const listedFrom = isTruncated ? range.versions[range.versions.length - MAX_HOUR_COUNT].hour : from;
  /** @type {HourReport[]} */
  const reports = await fetchJson("hours", { ...parameters, from: listedFrom });
  const labels = rows.map((row) => row.label);
  const getColor = assignColors("label", labels);
  /** @type {(row: HourRow) => Child} */
  const renderHour = ({ startMs, report }) =>
    report ? createLink(formatTime(startMs), buildPageUrl("hour", { hour: report.hour })) : formatTime(startMs);
  /** @type {(column: Column<HourReport>) => Column<HourRow>} */
  const requireReport = (column) => ({ ...column, render: ({ report }) => report && column.render(report) });
  const table = createTable(
    listRows(reports, Date.parse(listedFrom), Date.parse(range.unpublished_hours[0] ?? range.to)),
    [
      { title: "Hour", isText: true, render: renderHour },
      { title: "Version", isProse: true, render: renderVersion },
      ...listReportColumns(reports, labels, getColor, range).map(requireReport),
    ],
  );
  const legend = labels
    .filter((label) => getColor(label) !== REMAINDER_COLOR)
    .map((label) => createLegendEntry(getColor(label), label));
  const reachesLatest = status.published_until !== null && Date.parse(range.to) >= Date.parse(status.published_until);
  return {
    title: "Hourly reports",
    subtitle: formatPeriod(range),
    exports: {
      Export: { path: "hours", parameters },
      "Tap counters": { path: "hours", parameters: { ...parameters, table: "taps", format: "csv" } },
    },
    createControls: () => createRangeControls(range),
    content: [
      createRangeNotices(range),
      reachesLatest &&
        createNotice(
          `The reports end at ${status.published_until}.`,
          "",
          createLink("What the next report waits for", buildPageUrl("cluster")),
        ),
      isTruncated &&
        createNotice(
          `The latest ${MAX_HOUR_COUNT} hours are listed. An export has all ${formatCount(range.versions.length)}.`,
          "",
        ),
      createSection("Published hours", table, createGroup("legend", legend)),
      createRangeFooter(range),
    ],
  };
}
