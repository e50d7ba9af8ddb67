// Fetches time series for a chart.

/** @import {ChartData, Highlight} from "./chart.js" */
import { fetchJson } from "./api.js";
import { REMAINDER_COLOR } from "./colors.js";
import { pinRange } from "./range.js";
import { DAY_MS, HOUR_MS, INTERVAL_MS } from "./time.js";

/** `maxLengthMs` allows for a day of 25 hours. */
const STEPS = [
  { step: "5m", description: "5-minute", maxLengthMs: INTERVAL_MS },
  { step: "hour", description: "hourly", maxLengthMs: HOUR_MS },
  { step: "day", description: "daily", maxLengthMs: DAY_MS + HOUR_MS },
];

/** A reverse link is shown with its link. @type {(dimension: Dimension) => string} */
export function getGrouping(dimension) {
  return dimension === "reverse-link" ? "link,reverse-link" : dimension;
}

/** @type {(network: Pick<TrafficRow, "remote_as" | "remote_as_name">) => string} */
export function formatNetwork({ remote_as, remote_as_name }) {
  return typeof remote_as === "number" ? `AS${remote_as} ${remote_as_name ?? ""}`.trimEnd() : remote_as;
}

/** @type {(row: TrafficRow, dimension: Dimension) => string} */
export function getRowName(row, dimension) {
  if (dimension === "remote-as") return formatNetwork(row);
  if (dimension !== "reverse-link") return row[dimension];
  return `${row.link}, ${row.reverse_link === null ? "not split" : `other half on ${row.reverse_link}`}`;
}

/**
 * Fetches one series per value of `dimension`, at the finest step that gives at most `maxPeriodCount` periods.
 * The values without a color of their own are summed into one series.
 * @param {{range: Coverage, filters: QueryParameters, dimension: Dimension, maxPeriodCount: number}} query
 * @param {string[]} names The values of `dimension`, in the order of the series.
 * @param {(name: string) => string} getColor
 * @returns {Promise<ChartData & {stepDescription: string}>}
 */
export async function fetchSeries({ range, filters, dimension, maxPeriodCount }, names, getColor) {
  const [fromMs, toMs] = [Date.parse(range.from), Date.parse(range.to)];
  const { step, description, maxLengthMs } =
    STEPS.find((step) => (toMs - fromMs) / step.maxLengthMs <= maxPeriodCount) ?? STEPS[2];
  /** @type {TrafficReport} */
  const { rows } = await fetchJson("traffic", {
    ...pinRange(range),
    ...filters,
    group_by: getGrouping(dimension),
    step,
  });

  const periodIndices = new Map([...new Set(rows.map((row) => row.time))].map((time, index) => [time, index]));
  const startsMs = [...periodIndices.keys()].map(Date.parse);
  const publishedUntilMs = Date.parse(range.unpublished_hours[0] ?? range.to);
  const periods = startsMs.map((startMs, index) => ({
    startMs,
    endMs: Math.min(startMs + maxLengthMs, startsMs[index + 1] ?? publishedUntilMs),
  }));

  /** @type {(name: string, color: string) => {name: string, color: string, values: number[]}} */
  const createSeries = (name, color) => ({ name, color, values: periods.map(() => 0) });
  const coloredNames = names.filter((name) => getColor(name) !== REMAINDER_COLOR);
  const named = new Map(coloredNames.map((name) => [name, createSeries(name, getColor(name))]));
  const remainder = createSeries(`${names.length - named.size} more`, REMAINDER_COLOR);
  for (const row of rows) {
    (named.get(getRowName(row, dimension)) ?? remainder).values[periodIndices.get(row.time) ?? 0] +=
      row.bits_per_second;
  }
  const series = [...named.values(), remainder].filter(({ values }) => values.some((value) => value > 0));
  return { fromMs, toMs, periods, series, stepDescription: description };
}

/** Marks where a link's data is missing, so that it does not look like low traffic. @type {(range: Coverage) => Highlight[]} */
export function listGapHighlights({ gaps }) {
  /** @type {(coverage: string) => Highlight["periods"]} */
  const listPeriods = (coverage) => {
    const bounds = gaps.filter((gap) => gap.coverage === coverage).map(({ from, to }) => [from, to].map(Date.parse));
    /** @type {Highlight["periods"]} */
    const periods = [];
    // The gaps of several links overlap, and would add up to an opaque color.
    for (const [startMs, endMs] of bounds.sort(([left], [right]) => left - right)) {
      const last = periods.at(-1);
      if (last && startMs <= last.endMs) last.endMs = Math.max(last.endMs, endMs);
      else periods.push({ startMs, endMs });
    }
    return periods;
  };
  return [
    { name: "A link is unmeasured", color: "#7a879b38", periods: listPeriods("unmeasured") },
    { name: "A link lost input", color: "#f0a62b48", periods: listPeriods("partial") },
  ];
}

/** `series` have one value for each of the 5-minute `samples`. @type {(samples: {time: string}[], series: ChartData["series"]) => ChartData} */
export function buildSampleChart(samples, series) {
  const periods = samples.map(({ time }) => ({ startMs: Date.parse(time), endMs: Date.parse(time) + INTERVAL_MS }));
  return { fromMs: periods.at(0)?.startMs ?? 0, toMs: periods.at(-1)?.endMs ?? 0, periods, series };
}
