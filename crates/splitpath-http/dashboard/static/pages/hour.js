// One hour: its rows with drill-down, its reconciliation against the tap counters, its versions and their diff.

import { fetchJson } from "../api.js";
import { assignColors } from "../colors.js";
import {
  describeVolume,
  listCounterColumns,
  OUTCOME_CAPTION,
  OUTCOME_COLUMNS,
  sumUnclassifiedBytes,
} from "../columns.js";
import {
  createBadge,
  createButtonLink,
  createCaption,
  createElement,
  createExportLinks,
  createFigures,
  createGroup,
  createLegendEntry,
  createNotice,
  createSection,
  createTable,
  createTitle,
} from "../dom.js";
import {
  formatBytes,
  formatChange,
  formatCount,
  formatShare,
  formatSourceQuality,
  formatTime,
  getTimeZone,
  sumBytes,
} from "../format.js";
import { createReportNotices } from "../range.js";
import { buildChangedUrl, buildPageUrl } from "../route.js";

const HOUR_MS = 3_600_000;
const SHORT_DIGEST_LENGTH = 16;
const LISTED_CHANGE_COUNT = 10;

/** @type {(isEqual: boolean) => HTMLElement} */
export function createEqualityBadge(isEqual) {
  return isEqual ? createBadge("equal", "good") : createBadge("different", "bad");
}

/** @type {(hour: string, hourCount: number) => string} */
function addHours(hour, hourCount) {
  return new Date(Date.parse(hour) + hourCount * HOUR_MS).toISOString();
}

/** @type {(parameters: Record<string, string>) => Promise<Child[]>} */
export async function renderHour({ hour, version, old_version, label }) {
  const path = `hours/${encodeURIComponent(hour)}`;
  /** @type {HourReport} */
  const report = await fetchJson(path, { version });
  /** @type {VersionInfo[]} */
  const versions = await fetchJson(`${path}/versions`);
  const tapBytes = sumBytes(report.taps);
  const differenceBytes = sumBytes(report.rows) - tapBytes;
  const unclassifiedBytes = sumUnclassifiedBytes(report);
  return [
    createTitle(
      `Hour from ${formatTime(report.hour)}`,
      `${getTimeZone()} · digest ${report.digest.slice(0, SHORT_DIGEST_LENGTH)}`,
      createButtonLink("Previous hour", buildPageUrl("hour", { hour: addHours(report.hour, -1) })),
      createButtonLink("Next hour", buildPageUrl("hour", { hour: addHours(report.hour, 1) })),
      ...createExportLinks(path, { version: report.version }),
    ),
    report.version < versions.length && createNotice(`Version ${versions.length} corrects this version.`, "warning"),
    ...createReportNotices(report),
    ...report.taps.map(({ tap, source_quality }) => {
      const quality = formatSourceQuality(source_quality);
      return quality !== "" && createNotice(`The source of ${tap} reported ${quality}.`, "warning");
    }),
    createFigures([
      describeVolume(report),
      [
        "Rows minus tap counters",
        `${formatCount(differenceBytes)} bytes`,
        `${formatCount(tapBytes)} bytes at the taps`,
      ],
      ["Unclassified", formatShare(unclassifiedBytes, report.total_bytes), formatBytes(unclassifiedBytes)],
      ["Version", `${report.version} of ${versions.length}`, report.reason],
    ]),
    label ? await renderApplications(versions[report.version - 1], label) : renderLabels(report),
    renderReconciliation(report),
    renderVersions(versions, report.version),
    (report.version > 1 || old_version !== undefined) &&
      renderDiff(await fetchJson(`${path}/diff`, { old_version, new_version: report.version })),
  ];
}

/** @type {(report: HourReport) => HTMLElement} */
function renderLabels(report) {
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
      render: ({ label }) =>
        createLegendEntry(getColor(label), createElement("a", { href: buildChangedUrl({ label }) }, label)),
    },
    ...listCounterColumns(report, (/** @type {HourReport["rows"][0]} */ row) => getColor(row.label)),
  ]);
  return createSection("Labels", table);
}

/** @type {(version: VersionInfo, label: string) => Promise<HTMLElement>} */
async function renderApplications({ hour, publication }, label) {
  /** @type {TrafficReport} */
  const report = await fetchJson("traffic", {
    from: hour,
    to: addHours(hour, 1),
    as_of: publication,
    label,
    group_by: "application",
  });
  const table = createTable(report.rows, [
    { title: "Application", isText: true, total: "Total", render: (row) => row.application },
    ...listCounterColumns(report, () => "var(--accent)"),
  ]);
  return createSection(
    `Applications of ${label}`,
    createElement("a", { href: buildChangedUrl({ label: null }) }, "‹ All labels"),
    table,
  );
}

/** @type {(report: HourReport) => HTMLElement} */
function renderReconciliation(report) {
  const table = createTable(report.taps, [
    { title: "Tap", isText: true, render: (tap) => tap.tap },
    { title: "Bytes at the tap", render: (tap) => formatCount(tap.bytes) },
    { title: "Bytes in the rows", render: (tap) => formatCount(tap.row_bytes) },
    {
      title: "Check",
      render: (tap) => createEqualityBadge(tap.bytes === tap.row_bytes && tap.packets === tap.row_packets),
    },
    ...OUTCOME_COLUMNS,
  ]);
  return createSection("Reconciliation with the tap counters", table, createCaption(OUTCOME_CAPTION));
}

/** @type {(digests: string[]) => HTMLElement} */
function renderDigests(digests) {
  return createElement(
    "code",
    { title: digests.join(" ") },
    digests.map((digest) => digest.slice(0, SHORT_DIGEST_LENGTH)).join(" "),
  );
}

/** @type {(versions: VersionInfo[], shownVersion: number) => HTMLElement} */
function renderVersions(versions, shownVersion) {
  const table = createTable(
    versions,
    [
      {
        title: "Version",
        isText: true,
        render: ({ version }) =>
          createElement("a", { href: buildChangedUrl({ version, old_version: null }) }, `Version ${version}`),
      },
      { title: "Reason", isText: true, render: (info) => info.reason },
      { title: "Published", isText: true, render: (info) => formatTime(info.published_at) },
      { title: "Rules", isText: true, render: (info) => renderDigests(info.rules_digests) },
      { title: "Digest", isText: true, render: (info) => renderDigests([info.digest]) },
      {
        title: "",
        render: ({ version }) =>
          version !== shownVersion &&
          createElement("a", { href: buildChangedUrl({ old_version: version }) }, "Compare"),
      },
    ],
    (info) => info.version === shownVersion,
  );
  return createSection("Version history", table);
}

/** @type {(diff: HourDiff) => HTMLElement} */
function renderDiff(diff) {
  /** @type {(title: string, changes: Change[]) => HTMLElement} */
  const renderChanges = (title, changes) => {
    const table = createTable(changes.slice(0, LISTED_CHANGE_COUNT), [
      { title, isText: true, render: (row) => row.name },
      { title: `Version ${diff.old_version}`, render: (row) => formatBytes(row.old.bytes) },
      { title: `Version ${diff.new_version}`, render: (row) => formatBytes(row.new.bytes) },
      { title: "Change in bytes", render: ({ change }) => createElement("strong", {}, formatChange(change.bytes)) },
      { title: "In flows", render: ({ change }) => formatChange(change.flows) },
    ]);
    const omittedCount = changes.length - LISTED_CHANGE_COUNT;
    return createGroup("", table, omittedCount > 0 && createCaption(`and ${omittedCount} smaller changes`));
  };
  return createSection(
    `Changes from version ${diff.old_version} to version ${diff.new_version}`,
    createGroup(
      "columns",
      renderChanges("Total", [diff.total]),
      renderChanges("Link", diff.links),
      renderChanges("Label", diff.labels),
      renderChanges("Application", diff.applications),
    ),
  );
}
