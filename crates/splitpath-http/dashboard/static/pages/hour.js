// One hour: its rows with drill-down, and its reconciliation against the tap counters.

import { fetchJson, InvalidRequestError, requestJson } from "../api.js";
import { assignColors } from "../colors.js";
import {
  createEqualityBadge,
  createOverloadSection,
  describeVolume,
  listCounterColumns,
  OUTCOME_CAPTION,
  OUTCOME_COLUMNS,
  sumUnclassifiedBytes,
} from "../columns.js";
import { createGapNotice, createGapSection, createReportNotices } from "../coverage.js";
import {
  createBadge,
  createCaption,
  createFigures,
  createLegendEntry,
  createLink,
  createNotice,
  createSection,
  createTable,
} from "../dom.js";
import { formatBytes, formatCount, formatQuantity, formatShare, formatSourceQuality, sumBytes } from "../format.js";
import { buildChangedUrl, buildPageUrl, NO_PERIOD } from "../route.js";
import { formatTime, getTimeZone, HOUR_MS } from "../time.js";
import { createDiffSection, createVersionSection } from "./hour-versions.js";

/** @type {(hour: string, hourCount: number) => string} */
function addHours(hour, hourCount) {
  return new Date(Date.parse(hour) + hourCount * HOUR_MS).toISOString();
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadHour({ hour, version, old_version, label, as_of }) {
  const path = `hours/${encodeURIComponent(hour)}`;
  /** @type {[VersionInfo[], ClusterStatus]} */
  const [versions, status] = await Promise.all([fetchJson(`${path}/versions`), fetchJson("status")]);
  const pinned = versions.findLast(({ publication }) => publication <= Number(as_of));
  if (as_of && !version && !pinned) throw new InvalidRequestError(`the hour was published after publication ${as_of}`);
  /** @type {HourReport} */
  const report = await fetchJson(path, { version: version ?? pinned?.version });
  const diffRequest = { path: `${path}/diff`, parameters: { old_version, new_version: report.version } };
  const hasDiff = report.version > 1;
  const shown = versions.filter((info) => info.version === report.version)[0];
  const latestVersion = Math.max(...versions.map((info) => info.version));
  const nextHour = addHours(report.hour, 1);
  const coverageVersion = report.version < latestVersion ? shown.publication : null;
  /** @type {TrafficReport} */
  const { range } = await fetchJson("traffic", { from: report.hour, to: nextHour, as_of: coverageVersion });
  const tapBytes = sumBytes(report.taps);
  const unclassifiedBytes = sumUnclassifiedBytes(report);
  return {
    title: `Hour from ${formatTime(report.hour)}`,
    subtitle: `${getTimeZone()} · digest ${report.digest}`,
    actions: [
      createLink("Previous hour", buildPageUrl("hour", { hour: addHours(report.hour, -1) }), "button"),
      Date.parse(nextHour) < Date.parse(status.published_until ?? "") &&
        createLink("Next hour", buildPageUrl("hour", { hour: nextHour }), "button"),
    ],
    exports: {
      Export: label ? buildApplicationRequest(shown, label) : { path, parameters: { version: report.version } },
      "Tap counters": { path, parameters: { version: report.version, table: "taps", format: "csv" } },
      ...(hasDiff && { Changes: diffRequest }),
    },
    content: [
      as_of &&
        !version &&
        createNotice(
          `This view is fixed to publication ${as_of}.`,
          "",
          createLink("Show the latest", buildChangedUrl({ as_of: null, links_version: null })),
        ),
      report.version < latestVersion && createNotice(`Version ${latestVersion} corrects this version.`, "warning"),
      createGapNotice(range),
      createReportNotices(report),
      report.taps.map(({ tap, source_quality }) => {
        const quality = formatSourceQuality(source_quality);
        return quality !== "" && createNotice(`The source of ${tap} reported ${quality}.`, "warning");
      }),
      createFigures([
        describeVolume(report),
        [
          "Rows minus tap counters",
          formatQuantity(sumBytes(report.rows) - tapBytes, "byte"),
          `${formatQuantity(tapBytes, "byte")} at the taps`,
        ],
        ["Unclassified", formatShare(unclassifiedBytes, report.total_bytes), formatBytes(unclassifiedBytes)],
        ["Version", `${report.version} of ${latestVersion}`, report.reason],
      ]),
      label ? await loadApplicationSection(shown, label) : createLabelSection(report),
      createOverloadSection(
        report.taps.map(({ tap, outcomes }) => ({ name: tap, outcomes })),
        { ...NO_PERIOD, from: report.hour, to: nextHour, as_of: shown.publication },
      ),
      createReconciliationSection(report, range),
      createGapSection(range),
      createVersionSection(versions, report.version),
      hasDiff && createDiffSection(await requestJson(diffRequest)),
    ],
  };
}

/** @type {(report: HourReport) => Child} */
function createLabelSection(report) {
  const rows = report.rows.toSorted((left, right) => Number(right.bytes - left.bytes));
  const getColor = assignColors(
    "label",
    rows.map((row) => row.label),
  );
  const table = createTable(rows, [
    {
      title: "Label",
      isText: true,
      total: "Total",
      render: ({ label }) => createLegendEntry(getColor(label), createLink(label, buildChangedUrl({ label }))),
    },
    ...listCounterColumns(report, (/** @type {HourReport["rows"][0]} */ row) => getColor(row.label)),
  ]);
  return createSection("Labels", table);
}

/** @type {(version: VersionInfo, label: string) => ApiRequest} */
function buildApplicationRequest({ hour, publication }, label) {
  return {
    path: "traffic",
    parameters: { from: hour, to: addHours(hour, 1), as_of: publication, label, group_by: "application" },
  };
}

/** @type {(version: VersionInfo, label: string) => Promise<Child>} */
async function loadApplicationSection(version, label) {
  /** @type {TrafficReport} */
  const report = await requestJson(buildApplicationRequest(version, label));
  const table = createTable(report.rows, [
    { title: "Application", isText: true, total: "Total", render: (row) => row.application },
    ...listCounterColumns(report, () => "var(--accent)"),
  ]);
  return createSection(`Applications of ${label}`, createLink("‹ All labels", buildChangedUrl({ label: null })), table);
}

/** @type {(report: HourReport, range: Coverage) => Child} */
function createReconciliationSection(report, { gaps }) {
  /** @type {(row: {tap: string}) => boolean} */
  const isComplete = ({ tap }) => gaps.every((gap) => gap.link !== tap);
  const table = createTable(report.taps, [
    { title: "Tap", isText: true, render: (tap) => tap.tap },
    { title: "Bytes at the tap", render: (tap) => formatCount(tap.bytes) },
    { title: "Bytes in the rows", render: (tap) => formatCount(tap.row_bytes) },
    {
      title: "Check",
      render: (tap) =>
        createEqualityBadge(tap.bytes === tap.row_bytes && tap.packets === tap.row_packets, isComplete(tap)),
    },
    { title: "Input", render: (tap) => (isComplete(tap) ? "complete" : createBadge("incomplete", "warning")) },
    { title: "Withdrawn", render: (tap) => formatCount(tap.withdrawn_bytes) },
    { title: "Added", render: (tap) => formatCount(tap.added_bytes) },
    ...OUTCOME_COLUMNS,
  ]);
  return createSection("Reconciliation with the tap counters", table, createCaption(OUTCOME_CAPTION));
}
