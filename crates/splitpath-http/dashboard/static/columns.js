// Table columns and figures that several pages share.

/** @import {Column} from "./dom.js" */
import { createBadge, createBar, createCaption, createLink, createSection, createTable } from "./dom.js";
import { computePercent, formatBytes, formatCount, formatShare, sumBytes } from "./format.js";
import { buildPageUrl } from "./route.js";

/** @type {<Row extends Counters>(totals: ReportTotals, getColor: (row: Row) => string) => Column<Row>[]} */
export function listCounterColumns(totals, getColor) {
  const totalBytes = totals.total_bytes;
  return [
    { title: "Share", render: (row) => formatShare(row.bytes, totalBytes) },
    {
      title: "",
      render: (row) => createBar([{ percent: computePercent(row.bytes, totalBytes), color: getColor(row) }]),
    },
    { title: "Volume", render: (row) => formatBytes(row.bytes), total: formatBytes(totalBytes) },
    { title: "Bytes", render: (row) => formatCount(row.bytes), total: formatCount(totalBytes) },
    { title: "Packets", render: (row) => formatCount(row.packets), total: formatCount(totals.total_packets) },
    { title: "Flows", render: (row) => formatCount(row.flows), total: formatCount(totals.total_flows) },
  ];
}

/** @type {[string, keyof Outcomes][]} */
const OUTCOME_TITLES = [
  ["Matched", "matched_bytes"],
  ["Split", "split_bytes"],
  ["One-sided", "one_sided_bytes"],
  ["Bypassed at source", "bypassed_bytes"],
  ["Shed by gateway", "shed_bytes"],
];

/** @type {Column<{bytes: bigint, outcomes: Outcomes}>[]} */
export const OUTCOME_COLUMNS = OUTCOME_TITLES.map(([title, key]) => ({
  title,
  render: (row) => formatShare(row.outcomes[key], row.bytes),
}));

const OVERLOAD_CAPTION =
  "Bypassed: the link's probe was overloaded and did not inspect the flow, which is final. Shed: a node lacked CPU " +
  "to classify it, which a correction makes up for. Bypassed and shed bytes form the label unclassified-overload.";
export const OUTCOME_CAPTION = `Shares of each link's bytes. Matched: both halves of the flow were found. Split: they crossed different links. ${OVERLOAD_CAPTION}`;

/** @type {(label: string) => boolean} */
export function isUnclassified(label) {
  return label.startsWith("unclassified-");
}

/** @type {(report: {rows: {label: string, bytes: bigint}[]}) => bigint} */
export function sumUnclassifiedBytes(report) {
  return sumBytes(report.rows.filter((row) => isUnclassified(row.label)));
}

/** @type {(report: ReportTotals) => [string, string, string]} */
export function describeVolume(report) {
  return ["Total volume", formatBytes(report.total_bytes), `${formatCount(report.total_bytes)} bytes`];
}

/**
 * Lists the links behind the label unclassified-overload. `selection` has their range, versions and filters.
 * @type {(links: {name: string, outcomes: Outcomes}[], selection: QueryParameters) => Child}
 */
export function createOverloadSection(links, selection) {
  const rows = links.filter(({ outcomes }) => outcomes.bypassed_bytes + outcomes.shed_bytes > 0);
  /** @type {(link: string) => string} */
  const buildUrl = (link) => buildPageUrl("traffic", { ...selection, link, label: "unclassified-overload" });
  const table = createTable(rows, [
    { title: "Link", isText: true, render: ({ name }) => createLink(name, buildUrl(name)) },
    { title: "Bypassed at source", render: ({ outcomes }) => formatBytes(outcomes.bypassed_bytes) },
    { title: "Shed by gateway", render: ({ outcomes }) => formatBytes(outcomes.shed_bytes) },
  ]);
  return rows.length > 0 && createSection("Causes of unclassified-overload", table, createCaption(OVERLOAD_CAPTION));
}

/** Equal counters of incomplete input are not shown as good. @type {(isEqual: boolean, isComplete: boolean) => Child} */
export function createEqualityBadge(isEqual, isComplete) {
  return isEqual ? createBadge("equal", isComplete ? "good" : "") : createBadge("different", "bad");
}

const [HIGH_UTILISATION_PERCENT, CRITICAL_UTILISATION_PERCENT] = [60, 80];

/** @type {(percent: number | null) => Child} */
export function createUtilisationBar(percent) {
  if (percent === null) return null;
  let color = "#2fa56f";
  if (percent >= HIGH_UTILISATION_PERCENT) color = "#f0a62b";
  if (percent >= CRITICAL_UTILISATION_PERCENT) color = "#dc3d3d";
  return createBar([{ percent, color }]);
}

/** @type {<Row extends {period: EffectivePeriod}>(formatBound: (time: string, row: Row) => string) => Column<Row>[]} */
export function listEffectivePeriodColumns(formatBound) {
  return [
    {
      title: "From",
      isText: true,
      render: (row) => (row.period.from ? formatBound(row.period.from, row) : "the beginning"),
    },
    { title: "To", isText: true, render: (row) => (row.period.to ? formatBound(row.period.to, row) : "–") },
  ];
}
