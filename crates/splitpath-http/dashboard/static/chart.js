// An SVG chart of rates over time.

import { createElement, createGroup, createLegendEntry, fillElement } from "./dom.js";
import { formatRate, formatTime } from "./format.js";

/**
 * @typedef {{name: string, color: string, values: number[]}} Series One value per period, in bits per second.
 * @typedef {{name: string, color: string, value: number}} Threshold
 * @typedef {{fromMs: number, toMs: number, periods: {startMs: number, endMs: number}[], series: Series[]}} ChartData
 * @typedef {(value: number) => number} Scale
 */

/** Follows the window, so that the labels keep their size on a narrow screen. */
const WIDTH = Math.min(1300, Math.max(320, innerWidth - 60));
const HEIGHT = Math.max(220, Math.round(WIDTH / 4));
const PLOT = { left: 82, right: WIDTH - 24, top: 16, bottom: HEIGHT - 26 };
const HOUR_MS = 3_600_000;
const TICK_HOURS = [1 / 12, 0.25, 0.5, 1, 2, 6, 12, 24, 72, 168, 336, 840, 2400];
const MAX_TIME_TICK_COUNT = Math.max(3, WIDTH / 100);
/** Keeps the date of a tick at local midnight unchanged when clocks go back. */
const DATE_TICK_OFFSET_MS = 2 * HOUR_MS;

/** @type {(tag: string, attributes: QueryParameters, ...children: Child[]) => SVGElement} */
function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Returns the sum of all series in each period. @type {(data: ChartData) => number[]} */
export function sumSeries({ periods, series }) {
  return periods.map((_, index) => series.reduce((sum, { values }) => sum + values[index], 0));
}

/** Returns round values from 0 to at least `maximum`. @type {(maximum: number) => number[]} */
function listRateTicks(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 6));
  const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude * 6 >= maximum) ?? 10);
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

/** @type {(data: ChartData, scaleTime: Scale) => SVGElement[]} */
function drawTimeAxis({ fromMs, toMs }, scaleTime) {
  const hourCount = (toMs - fromMs) / HOUR_MS;
  const tickHours = TICK_HOURS.find((hours) => hourCount / hours <= MAX_TIME_TICK_COUNT) ?? hourCount;
  return Array.from({ length: Math.floor(hourCount / tickHours) + 1 }, (_, index) => {
    const timeMs = fromMs + Math.round(index * tickHours * HOUR_MS);
    const text =
      tickHours >= 24
        ? formatTime(timeMs + DATE_TICK_OFFSET_MS, { day: "numeric", month: "short" })
        : formatTime(timeMs, { weekday: hourCount > 25 ? "short" : undefined, hour: "2-digit", minute: "2-digit" });
    return createShape("text", { x: scaleTime(timeMs), y: HEIGHT - 6, "text-anchor": "middle" }, text);
  });
}

/** @type {(rate: number, y: number) => SVGElement[]} */
function drawRateTick(rate, y) {
  return [
    createShape("path", { class: "grid-line", d: `M${PLOT.left} ${y}H${PLOT.right}` }),
    createShape("text", { x: PLOT.left - 8, y: y + 4, "text-anchor": "end" }, formatRate(rate)),
  ];
}

/** @type {(threshold: Threshold, index: number, y: number) => SVGElement[]} */
function drawThreshold({ name, color, value }, index, y) {
  // Labels on alternate sides do not collide when the values are close.
  const position = index % 2 === 0 ? { x: PLOT.left + 8 } : { x: PLOT.right - 8, "text-anchor": "end" };
  const label = { class: "threshold-label", ...position, y: y - 5, fill: color };
  return [
    createShape("path", { d: `M${PLOT.left} ${y}H${PLOT.right}`, stroke: color, "stroke-dasharray": "6 4" }),
    createShape("text", label, `${name} ${formatRate(value)}`),
  ];
}

/** Draws each series from zero, the largest first. @type {(data: ChartData, isStacked: boolean, scaleTime: Scale, scaleRate: Scale) => SVGElement[]} */
function drawSeries(data, isStacked, scaleTime, scaleRate) {
  const areas = data.series.map(({ color, values }, seriesIndex) => {
    const heights = isStacked ? sumSeries({ ...data, series: data.series.slice(0, seriesIndex + 1) }) : values;
    const steps = data.periods.map(({ startMs, endMs }, index) => {
      const gap = data.periods[index - 1]?.endMs === startMs ? "" : `V${PLOT.bottom}H${scaleTime(startMs)}`;
      return `${gap}V${scaleRate(heights[index]).toFixed(1)}H${scaleTime(endMs).toFixed(2)}`;
    });
    const outline = isStacked ? {} : { stroke: color, "fill-opacity": 0.18 };
    return createShape("path", {
      class: "series",
      d: `M${PLOT.left} ${PLOT.bottom}${steps.join("")}V${PLOT.bottom}`,
      fill: color,
      ...outline,
    });
  });
  return isStacked ? areas.reverse() : areas;
}

/** Returns an element that shows the values under the pointer. @type {(svg: SVGElement, data: ChartData, scaleTime: Scale) => HTMLElement} */
function attachTooltip(svg, { periods, series }, scaleTime) {
  const tooltip = createGroup("tooltip");
  const cursor = svg.appendChild(createShape("path", { class: "cursor", stroke: "currentColor" }));
  svg.addEventListener("pointermove", (event) => {
    const bounds = svg.getBoundingClientRect();
    const offset = event.clientX - bounds.left;
    const x = (offset / bounds.width) * WIDTH;
    const index = periods.findIndex(({ startMs, endMs }) => scaleTime(startMs) <= x && x < scaleTime(endMs));
    cursor.setAttribute("d", index < 0 ? "" : `M${x} ${PLOT.top}V${PLOT.bottom}`);
    tooltip.replaceChildren();
    if (index < 0) return;
    tooltip.append(createElement("strong", {}, formatTime(periods[index].startMs)), createGroup(""));
    for (const { name, color, values } of series) {
      tooltip.append(createLegendEntry(color, name), createGroup("number", formatRate(values[index])));
    }
    tooltip.style.left = `${x > WIDTH / 2 ? offset - tooltip.offsetWidth - 16 : offset + 16}px`;
  });
  return tooltip;
}

/** @type {(data: ChartData, options: {isStacked: boolean, thresholds?: Threshold[]}) => HTMLElement} */
export function createChart(data, { isStacked, thresholds = [] }) {
  const rates = isStacked ? sumSeries(data) : data.series.flatMap(({ values }) => values);
  const ticks = listRateTicks(Math.max(6, ...rates, ...thresholds.map(({ value }) => value)));
  /** @type {Scale} */
  const scaleTime = (timeMs) =>
    PLOT.left + ((timeMs - data.fromMs) / (data.toMs - data.fromMs)) * (PLOT.right - PLOT.left);
  /** @type {Scale} */
  const scaleRate = (rate) => PLOT.bottom - (rate / ticks[ticks.length - 1]) * (PLOT.bottom - PLOT.top);
  const svg = createShape(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": "Rate over time" },
    ...ticks.flatMap((rate) => drawRateTick(rate, scaleRate(rate))),
    ...drawTimeAxis(data, scaleTime),
    ...drawSeries(data, isStacked, scaleTime, scaleRate),
    ...thresholds.flatMap((threshold, index) => drawThreshold(threshold, index, scaleRate(threshold.value))),
  );
  const legend = createGroup("legend", ...data.series.map(({ name, color }) => createLegendEntry(color, name)));
  return createGroup("chart", svg, attachTooltip(svg, data, scaleTime), legend);
}
