// The live page's table: each link's state, rate, utilisation and labels.

/** @import {Period} from "../chart.js" */
/** @import {Column} from "../dom.js" */
import { assignColors } from "../colors.js";
import { createBadge, createBar, createGroup, createLink, createTable } from "../dom.js";
import { computePercent, formatBytes, formatExactRate, formatPercent, formatRate, sumBytes } from "../format.js";
import { buildChangedUrl } from "../route.js";
import { DAY_MS, formatTime } from "../time.js";
import { createElement } from "../vendor/preact.js";

/** As for the alarm `high_utilization`. */
const HIGH_UTILIZATION_PERCENT = 90;
/** @type {Record<Direction, string>} */
export const DIRECTION_TITLES = { in: "Inbound", out: "Outbound", unknown: "No direction" };
/** @type {import("../controls.js").SelectOptions} */
export const LINK_ORDERS = [
  ["attention", "Problems first"],
  ["rate", "Rate"],
  ["name", "Name"],
];
/** @type {Record<ProvisionalLink["state"], [text: string, severity: Severity]>} */
const STATES = {
  live: ["Live", "good"],
  silent: ["Silent", "bad"],
  outage: ["Declared outage", ""],
  stopped: ["Tap stopped", "warning"],
  files: ["Files", ""],
};

/**
 * @typedef {object} LinkData
 * @property {ProvisionalTraffic} rates By time, link and direction.
 * @property {ProvisionalTraffic} linkLabels By link and label.
 * @property {Period[]} periods
 * @property {(label: string) => string} getLabelColor
 */

/** @type {(link: ProvisionalLink) => boolean} */
function isFull({ rate }) {
  return (rate?.utilization_percent ?? 0) >= HIGH_UTILIZATION_PERCENT;
}

/** Returns 0 unless the link needs attention. @type {(link: ProvisionalLink) => number} */
export function getSeverity(link) {
  return 1 + [isFull(link), link.state === "stopped", link.state === "silent"].lastIndexOf(true);
}

/** @type {(link: ProvisionalLink) => number} */
function sumRates({ rate }) {
  return rate ? rate.in_bits_per_second + rate.out_bits_per_second + rate.unknown_bits_per_second : 0;
}

/** @type {(links: ProvisionalLink[], order?: string) => ProvisionalLink[]} */
function sortLinks(links, order) {
  const byName = links.toSorted((left, right) => left.link.localeCompare(right.link, "en", { numeric: true }));
  if (order === "name") return byName;
  const getKeys =
    order === "rate"
      ? [sumRates]
      : [getSeverity, (/** @type {ProvisionalLink} */ { rate }) => rate?.utilization_percent ?? 0, sumRates];
  return byName.sort((left, right) => getKeys.map((getKey) => getKey(right) - getKey(left)).find(Boolean) ?? 0);
}

/** It ends with the minute of the link's rate, since later ones lack records. @type {(link: ProvisionalLink, rows: ProvisionalRow[], periods: Period[]) => Child} */
function createSparkline(link, rows, periods) {
  if (rows.length === 0) return null;
  const lastMs = Date.parse(link.rate?.time ?? rows[rows.length - 1].time);
  const shown = periods.filter(({ startMs }) => startMs <= lastMs);
  const maxRate = Math.max(1, ...rows.map((row) => row.bits_per_second));
  const getColor = assignColors("direction", Object.keys(DIRECTION_TITLES));
  const lines = [...Map.groupBy(rows, (row) => row.direction)].map(([direction, directionRows]) => {
    const rates = new Map(directionRows.map((row) => [Date.parse(row.time), row.bits_per_second]));
    const steps = shown.map(({ startMs }, index) => `${index} ${1 - (rates.get(startMs) ?? 0) / maxRate}h1`);
    const outline = `M0 1${steps.map((step) => `L${step}`).join("")}V1Z`;
    return createElement("path", { d: outline, fill: getColor(direction) });
  });
  const attributes = { class: "sparkline", viewBox: `0 0 ${periods.length} 1`, preserveAspectRatio: "none" };
  return createElement("svg", { ...attributes, role: "img", "aria-label": `Up to ${formatRate(maxRate)}` }, lines);
}

/** @type {(link: ProvisionalLink) => Child} */
function createUtilization(link) {
  const [percent, capacity] = [link.rate?.utilization_percent ?? null, link.capacity_bits_per_second];
  if (capacity === null) return createGroup("meter muted", "No capacity set");
  const color = isFull(link) ? "var(--bad)" : "var(--accent)";
  return createGroup(
    "meter",
    createGroup(
      "",
      formatPercent(percent),
      createElement("span", { class: "muted" }, ` of ${formatExactRate(capacity)}`),
    ),
    createBar([{ percent: Math.min(percent ?? 0, 100), color }]),
  );
}

/** @type {(rows: ProvisionalRow[], getColor: (label: string) => string) => Child} */
function createLabelShares(rows, getColor) {
  if (rows.length === 0) return createGroup("meter muted", "Nothing saved");
  const totalBytes = sumBytes(rows);
  const parts = rows
    .toSorted((left, right) => Number(left.label === "pending") - Number(right.label === "pending"))
    .map(({ label, bytes }) => {
      const percent = computePercent(bytes, totalBytes);
      return { percent, color: getColor(label), title: `${label} ${formatPercent(percent)}` };
    });
  return createGroup("meter", createGroup("meter-text", parts[0].title), createBar(parts));
}

/** @type {(data: LinkData, order?: string) => Child} */
export function createLinkTable({ rates, linkLabels, periods, getLabelColor }, order) {
  const [rateRows, labelRows] = [rates, linkLabels].map(({ rows }) => Map.groupBy(rows, (row) => row.link));
  const hasUnknown = rates.rows.some((row) => row.direction === "unknown");
  /** @type {Direction[]} */
  const directions = hasUnknown ? ["in", "out", "unknown"] : ["in", "out"];
  /** @type {(time: string | null) => string} */
  const formatWatermark = (time) =>
    Math.abs(Date.parse(rates.now) - Date.parse(time ?? "")) < DAY_MS / 2
      ? formatTime(time, { timeStyle: "short" })
      : formatTime(time);
  /** @type {Column<ProvisionalLink>[]} */
  const columns = [
    { title: "Link", isText: true, render: ({ link }) => createLink(link, buildChangedUrl({ link })) },
    { title: "State", isText: true, render: ({ state }) => createBadge(...STATES[state]) },
    { title: "Trend", isText: true, render: (row) => createSparkline(row, rateRows.get(row.link) ?? [], periods) },
    ...directions.map((direction) => ({
      title: DIRECTION_TITLES[direction],
      render: (/** @type {ProvisionalLink} */ { rate }) => formatRate(rate?.[`${direction}_bits_per_second`] ?? null),
    })),
    { title: "Utilisation", isText: true, render: createUtilization },
    {
      title: "Labels",
      isText: true,
      render: ({ link }) => createLabelShares(labelRows.get(link) ?? [], getLabelColor),
    },
    { title: "Volume", render: ({ bytes }) => (bytes === null ? "–" : formatBytes(bytes)) },
    { title: "Complete until", render: (row) => formatWatermark(row.complete_until) },
  ];
  return createGroup("live-links", createTable(sortLinks(rates.links, order), columns, { getKey: (row) => row.link }));
}
