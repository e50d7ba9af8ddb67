// The list of published hours.

import { fetchJson } from "../api.js";
import { assignColors, REMAINDER_COLOR } from "../colors.js";
import { sumUnclassifiedBytes } from "../columns.js";
import {
  createBadge,
  createBar,
  createElement,
  createExportLinks,
  createGroup,
  createLegendEntry,
  createNotice,
  createSection,
  createTable,
  createTitle,
} from "../dom.js";
import { computePercent, formatBytes, formatCount, formatShare, formatTime, sumBytes } from "../format.js";
import { createRangeControls, createRangeNotices, formatPeriod } from "../range.js";
import { buildPageUrl, getRangeParameters } from "../route.js";
import { createEqualityBadge } from "./hour.js";

/** The longest month. */
const MAX_HOUR_COUNT = 745;

/** @returns {Promise<Child[]>} */
export async function renderHours() {
  /** @type {TrafficReport} */
  const { range, rows } = await fetchJson("traffic", getRangeParameters());
  const bounds = { from: range.versions.slice(-MAX_HOUR_COUNT)[0]?.hour ?? range.from, to: range.to };
  /** @type {HourReport[]} */
  const hours = await fetchJson("hours", bounds);
  const labels = rows.map((row) => row.label);
  const getColor = assignColors("label", labels);
  const maxBytes = BigInt(Math.max(0, ...hours.map((hour) => Number(hour.total_bytes))));
  /** @type {(hour: HourReport) => HTMLElement} */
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
  const table = createTable(hours.toReversed(), [
    {
      title: "Hour",
      isText: true,
      render: ({ hour }) => createElement("a", { href: buildPageUrl("hour", { hour }) }, formatTime(hour)),
    },
    {
      title: "Version",
      isText: true,
      render: ({ version, reason }) =>
        version > 1 ? createBadge(`${version}: ${reason}`, "warning") : createBadge("1", ""),
    },
    { title: "Volume", render: (hour) => `${hour.is_estimate ? "≈ " : ""}${formatBytes(hour.total_bytes)}` },
    { title: "", render: renderLabelBar },
    { title: "Bytes", render: (hour) => formatCount(hour.total_bytes) },
    { title: "Flows", render: (hour) => formatCount(hour.total_flows) },
    { title: "Unclassified", render: (hour) => formatShare(sumUnclassifiedBytes(hour), hour.total_bytes) },
    { title: "Tap counters", render: (hour) => createEqualityBadge(sumBytes(hour.taps) === sumBytes(hour.rows)) },
  ]);
  const legend = labels
    .filter((label) => getColor(label) !== REMAINDER_COLOR)
    .map((label) => createLegendEntry(getColor(label), label));
  return [
    createTitle("Hourly reports", formatPeriod(range), ...createExportLinks("hours", bounds)),
    createGroup("controls", ...createRangeControls(range)),
    ...createRangeNotices(range),
    range.versions.length > MAX_HOUR_COUNT && createNotice(`Only the latest ${MAX_HOUR_COUNT} hours are listed.`, ""),
    createSection("Published hours", table, createGroup("legend", ...legend)),
  ];
}
