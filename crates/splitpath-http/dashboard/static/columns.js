// Table columns and figures that several pages share.

/** @import {Column} from "./dom.js" */
import { createBar } from "./dom.js";
import { computePercent, formatBytes, formatCount, formatShare, sumBytes } from "./format.js";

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

export const OUTCOME_CAPTION =
  "Shares of each link's bytes. Matched: both halves of the flow were found. Split: they crossed different links.";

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
