// What is on the links now: provisional rates and labels, which wait for no report.

/** @import {ChartData} from "../chart.js" */
import { fetchJson } from "../api.js";
import { createChart } from "../chart.js";
import { assignColors, CAPACITY_COLOR, REMAINDER_COLOR } from "../colors.js";
import { createParameterSelect, listOptions } from "../controls.js";
import { createBadge, createCaption, createFigures, createGroup, createNotice, createSection } from "../dom.js";
import { formatPercent, formatQuantity, formatRate } from "../format.js";
import { createTimeZoneSelect } from "../range.js";
import { getRoute } from "../route.js";
import { formatZonedTime, INTERVAL_MS, WITH_SECONDS } from "../time.js";
import { createLinkTable, DIRECTION_TITLES, getSeverity, LINK_ORDERS } from "./live-links.js";

const MINUTE_MS = 60_000;
const PENDING_LABEL = "pending";
/** @type {import("../controls.js").SelectOptions} */
const DURATIONS = [
  ["30m", "Last 30 minutes"],
  ["1h", "Last hour"],
  ["3h", "Last 3 hours"],
  ["6h", "Last 6 hours"],
];
/** Longer ranges have 5-minute steps. */
const MINUTE_DURATIONS = ["30m", "1h"];

/** @type {(linkNames?: string[]) => Child[]} */
export function createLiveControls(linkNames = []) {
  return [
    createParameterSelect("Period", "last", DURATIONS),
    createParameterSelect("Link or group", "link", [["", "All links"], ...listOptions(linkNames)]),
    createParameterSelect("Order", "order", LINK_ORDERS),
    createTimeZoneSelect(),
  ];
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadLive({ last = DURATIONS[0][0], link, time_zone }) {
  const step = MINUTE_DURATIONS.includes(last) ? "1m" : "5m";
  const path = "traffic/provisional";
  const parameters = { last, link, time_zone, step, group_by: "link,direction" };
  /** @type {[ProvisionalTraffic, ProvisionalTraffic, ProvisionalTraffic, LinkSettings]} */
  const [rates, linkLabels, labels, settings] = await Promise.all([
    fetchJson(path, parameters),
    fetchJson(path, { last, link, group_by: "link,label" }),
    fetchJson(path, { last, link, step: "5m", group_by: "label" }),
    fetchJson("links"),
  ]);
  const linkNames = link ? await fetchLinkNames() : rates.links.map((row) => row.link);
  const chart = createEmptyChart(rates, step === "1m" ? MINUTE_MS : INTERVAL_MS);
  const labelNames = listLargestLabels(labels);
  const getLabelColor = assignLabelColors(labelNames);
  const notes = new Set([rates, linkLabels, labels].flatMap((traffic) => traffic.notes));
  return {
    title: link ? `Live traffic of ${link}` : "Live traffic",
    subtitle: `Provisional figures at ${formatZonedTime(rates.now, undefined, WITH_SECONDS)}. They can still change, and are never billed.`,
    actions: createGroup("title-badge", createBadge("Provisional", "warning")),
    exports: { Export: { path, parameters } },
    createControls: () => createLiveControls([...Object.keys(settings.groups), ...linkNames]),
    content: [
      [...notes].map((note) => createNotice(note, "warning")),
      createFigures(listFigures(rates.links)),
      rates.rows.length > 0
        ? createGroup(
            "live-charts",
            createRateSection(rates, chart, step === "1m" ? "1-minute" : "5-minute"),
            createLabelSection(labels, labelNames, getLabelColor),
          )
        : createCaption("No tap has saved traffic of this period."),
      createSection(
        "Links",
        createLinkTable({ rates, linkLabels, periods: chart.periods, getLabelColor }, getRoute().parameters.order),
        createCaption(
          "A rate is that of the latest minute whose records have probably been exported. Utilisation is that of the busier direction.",
        ),
      ),
    ],
  };
}

/** @returns {Promise<string[]>} */
async function fetchLinkNames() {
  /** @type {ProvisionalTraffic} */
  const { links } = await fetchJson("traffic/provisional", { last: "1m", group_by: "direction" });
  return links.map((row) => row.link);
}

/** @type {(links: ProvisionalLink[]) => [title: string, value: string, detail: string][]} */
function listFigures(links) {
  const rates = links.flatMap(({ rate }) => rate ?? []);
  const detail =
    rates.length < links.length
      ? `${formatQuantity(links.length - rates.length, "link")} without a known rate`
      : formatQuantity(links.length, "link");
  /** @type {(direction: Direction) => [string, string, string]} */
  const describeDirection = (direction) => {
    const sum = rates.reduce((total, rate) => total + rate[`${direction}_bits_per_second`], 0);
    return [DIRECTION_TITLES[direction], formatRate(rates.length ? sum : null), detail];
  };
  /** @type {(link?: ProvisionalLink) => number | null} */
  const getPercent = (link) => link?.rate?.utilization_percent ?? null;
  const fullest = links
    .filter((link) => getPercent(link) !== null)
    .sort((left, right) => (getPercent(right) ?? 0) - (getPercent(left) ?? 0))[0];
  const troubled = links.filter((link) => getSeverity(link));
  const troubledNames = troubled.slice(0, 3).map((row) => row.link);
  return [
    describeDirection("in"),
    describeDirection("out"),
    ...(rates.some((rate) => rate.unknown_bits_per_second > 0) ? [describeDirection("unknown")] : []),
    ["Highest utilisation", formatPercent(getPercent(fullest)), fullest?.link ?? "Needs a rate and a capacity"],
    [
      "Need attention",
      `${troubled.length} of ${links.length}`,
      troubledNames.join(", ") + (troubled.length > 3 ? ", …" : "") || "No link is silent, stopped or full",
    ],
  ];
}

/** The periods are those that have ended. @type {(traffic: ProvisionalTraffic, stepMs: number) => ChartData} */
function createEmptyChart({ from, now }, stepMs) {
  const fromMs = Date.parse(from);
  const length = Math.max(1, Math.floor((Date.parse(now) - fromMs) / stepMs));
  const periods = Array.from({ length }, (_, index) => ({
    startMs: fromMs + index * stepMs,
    endMs: fromMs + (index + 1) * stepMs,
  }));
  return { fromMs, toMs: fromMs + length * stepMs, periods, series: [] };
}

/** @type {(chart: ChartData, rows: ProvisionalRow[]) => number[]} */
function sumByPeriod({ periods }, rows) {
  const sums = new Map(periods.map(({ startMs }) => [startMs, 0]));
  for (const { time, bits_per_second } of rows) {
    const sum = sums.get(Date.parse(time));
    if (sum !== undefined) sums.set(Date.parse(time), sum + bits_per_second);
  }
  return [...sums.values()];
}

/** @type {(traffic: ProvisionalTraffic, chart: ChartData, stepDescription: string) => Child} */
function createRateSection({ rows, links }, chart, stepDescription) {
  const getColor = assignColors("direction", Object.keys(DIRECTION_TITLES));
  const rowsByDirection = Map.groupBy(rows, (row) => String(row.direction));
  const series = Object.entries(DIRECTION_TITLES)
    .filter(([direction]) => rowsByDirection.has(direction))
    .map(([direction, name]) => ({
      name,
      color: getColor(direction),
      values: sumByPeriod(chart, rowsByDirection.get(direction) ?? []),
    }));
  const completeUntilMs = Math.min(...links.map(({ complete_until }) => Date.parse(complete_until ?? "") || 0));
  const startMs = Math.max(completeUntilMs, chart.fromMs);
  const periods = startMs < chart.toMs ? [{ startMs, endMs: chart.toMs }] : [];
  const capacity = links.length === 1 ? links[0].capacity_bits_per_second : null;
  const options = {
    highlights: [{ name: "Records can still arrive", color: "#7a879b30", periods }],
    thresholds: [{ name: "Capacity", color: CAPACITY_COLOR, value: capacity }],
  };
  return createSection(`Mean ${stepDescription} rate`, createChart({ ...chart, series }, options));
}

/** Returns the joined labels, in descending order of traffic. @type {(traffic: ProvisionalTraffic) => string[]} */
function listLargestLabels({ rows }) {
  const sums = new Map();
  for (const { label, bytes } of rows) sums.set(label, (sums.get(label) ?? 0) + Number(bytes));
  sums.delete(PENDING_LABEL);
  return [...sums.keys()].sort((left, right) => sums.get(right) - sums.get(left));
}

/** @type {(names: string[]) => (label: string) => string} */
function assignLabelColors(names) {
  const getColor = assignColors("label", names);
  return (label) => (label === PENDING_LABEL ? "#c5cdd9" : getColor(label));
}

/** @type {(traffic: ProvisionalTraffic, names: string[], getColor: (label: string) => string) => Child} */
function createLabelSection(traffic, names, getColor) {
  const chart = createEmptyChart(traffic, INTERVAL_MS);
  const remainderName = `${names.filter((name) => getColor(name) === REMAINDER_COLOR).length} more`;
  const getSeriesName = (/** @type {string} */ label) => (getColor(label) === REMAINDER_COLOR ? remainderName : label);
  const rowsByName = Map.groupBy(traffic.rows, (row) => getSeriesName(row.label));
  const colors = new Map([...names, PENDING_LABEL].map((label) => [getSeriesName(label), getColor(label)]));
  const series = [...colors]
    .filter(([name]) => rowsByName.has(name))
    .map(([name, color]) => ({ name, color, values: sumByPeriod(chart, rowsByName.get(name) ?? []) }));
  return createSection(
    "Labels",
    createChart({ ...chart, series }, { isStacked: true }),
    createCaption(
      "Both directions, in 5-minute intervals. Bytes are pending until every tap's watermark has passed them.",
    ),
  );
}
