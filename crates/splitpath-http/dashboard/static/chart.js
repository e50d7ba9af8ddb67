// A chart of rates over time, which answers mouse, touch and keyboard.

import { createGroup, createLegendEntry } from "./dom.js";
import { formatBillableRate, formatRate } from "./format.js";
import { DAY_MS, formatTime, getTimeZone } from "./time.js";
import { Component, createElement, createRef } from "./vendor/preact.js";

/**
 * @typedef {{startMs: number, endMs: number}} Period
 * @typedef {{name: string, color: string, values: (number | null)[], isDashed?: boolean}} Series
 *   One value per period, in bits per second, or null where there is no sample.
 * @typedef {{name: string, color: string, value: number | null} & Partial<TimeRange>} Threshold
 *   A horizontal line over its time range or the whole chart, unless its value is null.
 * @typedef {{name: string, color: string, periods: Period[]}} Highlight
 * @typedef {{fromMs: number, toMs: number, periods: Period[], series: Series[]}} ChartData
 * @typedef {{isStacked?: boolean, thresholds?: Threshold[], highlights?: Highlight[]}} ChartOptions
 * @typedef {ChartData & ChartOptions & {timeZone: string}} ChartProperties
 */

/** Legible on the light and on the dark background, since a canvas does not follow the theme. */
const [AXIS_COLOR, GRID_COLOR] = ["#7a879b", "#7a879b30"];
/** @type {Record<string, number>} */
const KEY_STEPS = { ArrowLeft: -1, ArrowRight: 1, PageUp: -12, PageDown: 12, Home: -Infinity, End: Infinity };

/** Returns the sum of all series in each period. @type {(data: ChartData) => number[]} */
export function sumSeries({ periods, series }) {
  return periods.map((_, index) => series.reduce((sum, { values }) => sum + (values[index] ?? 0), 0));
}

/** Returns the series in drawing order. A stack is drawn from its top down. @type {(chart: ChartProperties) => Series[]} */
function listDrawnSeries(chart) {
  if (!chart.isStacked) return chart.series;
  /** @type {(series: Series, index: number) => Series} */
  const stackSeries = (series, index) => ({
    ...series,
    values: sumSeries({ ...chart, series: chart.series.slice(0, index + 1) }),
  });
  return chart.series.map(stackSeries).reverse();
}

/** Returns both ends of each period, and a point without a period in each gap. @type {(periods: Period[]) => [timeMs: number, periodIndex: number][]} */
function listPoints(periods) {
  return periods.flatMap(({ startMs, endMs }, index) => {
    /** @type {[number, number][]} */
    const points = [
      [startMs, index],
      [endMs - 1, index],
    ];
    return periods[index + 1]?.startMs > endMs ? [...points, [endMs, -1]] : points;
  });
}

/** @type {(plot: import("uplot"), chart: ChartProperties) => void} */
function drawAnnotations(plot, { thresholds = [], highlights = [] }) {
  const { ctx: context, bbox: area } = plot;
  context.save();
  for (const { color, periods } of highlights) {
    context.fillStyle = color;
    for (const { startMs, endMs } of periods) {
      const left = plot.valToPos(startMs, "x", true);
      context.fillRect(left, area.top, Math.max(2, plot.valToPos(endMs, "x", true) - left), area.height);
    }
  }
  context.lineWidth = 1.5 * devicePixelRatio;
  context.setLineDash([6 * devicePixelRatio, 4 * devicePixelRatio]);
  for (const { color, value, from, to } of thresholds) {
    if (value === null) continue;
    context.strokeStyle = color;
    const left = from ? plot.valToPos(Date.parse(from), "x", true) : area.left;
    const right = Math.min(to ? plot.valToPos(Date.parse(to), "x", true) : Infinity, area.left + area.width);
    if (left < right)
      context.stroke(new Path2D(`M${Math.max(left, area.left)} ${plot.valToPos(value, "y", true)}H${right}`));
  }
  context.restore();
}

/** @type {(container: HTMLElement) => {width: number, height: number}} */
function computeSize({ clientWidth: width }) {
  return { width, height: Math.max(220, Math.round(width / 4)) };
}

/** @type {(chart: ChartProperties, container: HTMLElement) => import("uplot")} */
function createPlot(chart, container) {
  const [series, points] = [listDrawnSeries(chart), listPoints(chart.periods)];
  const maxThreshold = Math.max(10, ...(chart.thresholds ?? []).map(({ value }) => value ?? 0));
  const axis = { stroke: AXIS_COLOR, grid: { stroke: GRID_COLOR, width: 1 }, ticks: { show: false } };
  const weekday = chart.toMs - chart.fromMs > 2 * DAY_MS ? "short" : undefined;
  /** @type {(timeMs: number, stepMs: number) => string} */
  const formatTick = (timeMs, stepMs) => {
    if (stepMs >= 28 * DAY_MS) return formatTime(timeMs, { month: "short", year: "numeric" });
    if (stepMs >= DAY_MS) return formatTime(timeMs, { day: "numeric", month: "short" });
    return formatTime(timeMs, { weekday, hour: "2-digit", minute: "2-digit" });
  };
  /** @type {import("uplot").Options} */
  const options = {
    ...computeSize(container),
    ms: 1,
    tzDate: (timeMs) => uPlot.tzDate(new Date(timeMs), chart.timeZone),
    legend: { show: false },
    cursor: { show: false },
    scales: {
      x: { range: [chart.fromMs, chart.toMs] },
      y: { range: (_plot, _minimum, maximum) => [0, 1.05 * Math.max(maximum ?? 0, maxThreshold)] },
    },
    axes: [
      { ...axis, space: 80, values: (_plot, ticks, _axis, _space, step) => ticks.map((ms) => formatTick(ms, step)) },
      { ...axis, size: 76, values: (_plot, ticks) => ticks.map(formatRate) },
    ],
    series: [
      {},
      ...series.map(({ color, isDashed }) => ({
        points: { show: false },
        stroke: color,
        width: chart.isStacked ? 0 : 1.2,
        ...(isDashed ? { dash: [5, 5] } : { fill: chart.isStacked ? color : `${color}2e` }),
      })),
    ],
    hooks: { draw: [(plot) => drawAnnotations(plot, chart)] },
  };
  const columns = series.map(({ values }) => points.map(([, index]) => values[index] ?? null));
  return new uPlot(options, [points.map(([timeMs]) => timeMs), ...columns], container);
}

/** @typedef {{periodIndex: number}} ChartState */

/** @extends {Component<ChartProperties, ChartState>} */
class Chart extends Component {
  state = { periodIndex: -1 };
  container = createRef();
  /** @type {import("uplot") | undefined} */
  plot;
  resizeObserver = new ResizeObserver(() => this.plot?.setSize(computeSize(this.container.current)));

  componentDidMount() {
    this.plot = createPlot(this.props, this.container.current);
    this.resizeObserver.observe(this.container.current);
  }

  /** @param {ChartProperties} previous */
  componentDidUpdate(previous) {
    if (previous.series === this.props.series) return;
    this.plot?.destroy();
    this.plot = createPlot(this.props, this.container.current);
  }

  componentWillUnmount() {
    this.resizeObserver.disconnect();
    this.plot?.destroy();
  }

  /** @type {(event: PointerEvent) => void} */
  selectAtPointer = ({ clientX }) => {
    const timeMs = this.plot?.posToVal(clientX - this.plot.over.getBoundingClientRect().left, "x") ?? 0;
    const periodIndex = this.props.periods.findIndex(({ startMs, endMs }) => startMs <= timeMs && timeMs < endMs);
    this.setState({ periodIndex });
  };

  /** @type {(event: KeyboardEvent) => void} */
  selectByKey = (event) => {
    if (!(event.key in KEY_STEPS)) return;
    event.preventDefault();
    const lastIndex = this.props.periods.length - 1;
    this.setState({ periodIndex: Math.max(0, Math.min(lastIndex, this.state.periodIndex + KEY_STEPS[event.key])) });
  };

  /** A lifted finger leaves the chart too, but its selection must stay readable. @type {(event: Event) => void} */
  clearSelection = (event) => {
    if (!(event instanceof PointerEvent && event.pointerType === "touch")) this.setState({ periodIndex: -1 });
  };

  /** @returns {Child} */
  renderTooltip() {
    const { periods, series, isStacked } = this.props;
    const { periodIndex } = this.state;
    if (!this.plot || !periods[periodIndex]) return null;
    const { startMs, endMs } = periods[periodIndex];
    const left = this.plot.over.offsetLeft + this.plot.valToPos((startMs + endMs) / 2, "x");
    const rows = series.map(({ name, color, values }) => [
      createLegendEntry(color, name),
      createGroup("number", formatRate(values[periodIndex])),
    ]);
    const total = series.reduce((sum, { values }) => sum + (values[periodIndex] ?? 0), 0);
    const tooltip = createElement(
      "div",
      { class: `tooltip ${left > this.plot.width / 2 ? "left" : "right"}`, role: "status" },
      [createElement("strong", {}, formatTime(startMs)), createGroup("")],
      rows,
      isStacked && [
        createElement("strong", {}, "Total"),
        createElement("strong", { class: "number" }, formatRate(total)),
      ],
    );
    return [createElement("div", { class: "cursor", style: { left: `${left}px` } }), tooltip];
  }

  render() {
    const { series, thresholds = [], highlights = [] } = this.props;
    const canvas = createElement("div", {
      ref: this.container,
      role: "img",
      "aria-label": "Rate over time. The arrow keys select a time.",
      tabIndex: 0,
      onPointerDown: this.selectAtPointer,
      onPointerMove: this.selectAtPointer,
      onPointerLeave: this.clearSelection,
      onBlur: this.clearSelection,
      onKeyDown: this.selectByKey,
    });
    const entries = [
      ...series,
      ...thresholds
        .filter(({ value }) => value !== null)
        .map(({ name, color, value }) => ({ name: `${name} ${formatBillableRate(value)}`, color })),
      ...highlights.filter(({ periods }) => periods.length > 0),
    ];
    const legend = entries.map(({ name, color }) => createLegendEntry(color, name));
    return [createGroup("chart", canvas, this.renderTooltip()), createGroup("legend", legend)];
  }
}

/** @type {(data: ChartData, options?: ChartOptions) => Child} */
export function createChart(data, options) {
  return createElement(Chart, { ...data, ...options, timeZone: getTimeZone() });
}
