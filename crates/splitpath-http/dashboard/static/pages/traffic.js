// Traffic over time, by label, application, link or direction.

import { fetchJson, InvalidRequestError } from "../api.js";
import { createChart, sumSeries } from "../chart.js";
import { assignColors } from "../colors.js";
import {
  createOverloadSection,
  describeVolume,
  isUnclassified,
  listCounterColumns,
  sumUnclassifiedBytes,
} from "../columns.js";
import { createParameterSelect, listOptions } from "../controls.js";
import { createRangeFooter, createRangeNotices, formatPeriod } from "../coverage.js";
import {
  createCaption,
  createFigures,
  createLegendEntry,
  createLink,
  createNotice,
  createSection,
  createTable,
} from "../dom.js";
import { formatBytes, formatRate, formatShare } from "../format.js";
import { fetchLinks } from "../link-settings.js";
import { createRangeControls, pinRange, replacePeriod } from "../range.js";
import { buildChangedUrl, buildPageUrl, getRoute, getSelectionParameters } from "../route.js";
import { fetchSeries, listGapHighlights } from "../series.js";
import { formatTime, HOUR_MS } from "../time.js";

/** @type {Record<Dimension, {title: string, drillDown: Dimension}>} */
const DIMENSIONS = {
  label: { title: "Label", drillDown: "application" },
  application: { title: "Application", drillDown: "link" },
  link: { title: "Link", drillDown: "direction" },
  direction: { title: "Direction", drillDown: "label" },
};
const MAX_PERIOD_COUNT = 800;

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadTraffic({ label, application, link, direction, group_by = "label" }) {
  if (!Object.hasOwn(DIMENSIONS, group_by))
    throw new InvalidRequestError(`group_by must be one of ${Object.keys(DIMENSIONS).join(", ")}, got "${group_by}"`);
  const dimension = /** @type {Dimension} */ (group_by);
  const filters = { label, application, link, direction };
  /** @type {TrafficReport} */
  const report = await fetchJson("traffic", { ...getSelectionParameters(), ...filters, group_by });
  const { range } = report;
  const [{ options }, results] = await Promise.all([fetchLinks(), loadResults(report, dimension, filters)]);
  const activeFilters = Object.entries(filters).filter(([, value]) => value);
  const parameters = { ...pinRange(range), ...filters, group_by };
  return {
    title: `Traffic by ${dimension}`,
    subtitle: [formatPeriod(range), ...activeFilters.map((filter) => filter.join(" "))].join(" · "),
    exports: {
      Export: { path: "traffic", parameters },
      "5-minute": { path: "traffic", parameters: { ...parameters, step: "5m" } },
    },
    createControls: () => [
      ...createRangeControls(range),
      createParameterSelect(
        "Group by",
        "group_by",
        Object.entries(DIMENSIONS).map(([name, { title }]) => [name, title]),
      ),
      createParameterSelect("Link or group", "link", [["", "All links"], ...options]),
      createParameterSelect("Direction", "direction", [
        ["", "All directions"],
        ...listOptions(["in", "out", "unknown"]),
      ]),
      Object.entries({ label, application }).map(
        ([name, value]) =>
          value && createLink(`${value} ×`, buildChangedUrl({ [name]: null, group_by: name }), "button"),
      ),
    ],
    content: [createRangeNotices(range), results],
  };
}

/** @type {(report: TrafficReport, dimension: Dimension, filters: QueryParameters) => Promise<Child>} */
async function loadResults(report, dimension, filters) {
  const { range, rows } = report;
  if (rows.length === 0) return createCaption("No published traffic matches this selection.");
  const names = rows.map((row) => row[dimension]);
  const getColor = assignColors(dimension, names);
  // On top of the stack, an overload does not distort the other series.
  const stackedNames = names.toSorted((left, right) => Number(isUnclassified(left)) - Number(isUnclassified(right)));
  const [chart, labels] = await Promise.all([
    fetchSeries({ range, filters, dimension, maxPeriodCount: MAX_PERIOD_COUNT }, stackedNames, getColor),
    dimension === "label"
      ? report
      : /** @type {Promise<TrafficReport>} */ (fetchJson("traffic", { ...pinRange(range), ...filters })),
  ]);
  const hasOverload = labels.rows.some((row) => row.label === "unclassified-overload");
  /** @type {Statement | null} */
  const statement =
    hasOverload && !filters.direction ? await fetchJson("statement", { ...pinRange(range), link: filters.link }) : null;
  const rates = sumSeries(chart);
  const peakIndex = rates.indexOf(Math.max(...rates));
  const unclassifiedBytes = sumUnclassifiedBytes(labels);
  return [
    createFigures([
      describeVolume(report),
      [
        `Peak ${chart.stepDescription} rate`,
        formatRate(rates[peakIndex]),
        formatTime(chart.periods[peakIndex].startMs),
      ],
      [`Largest ${dimension}`, formatShare(rows[0].bytes, report.total_bytes), names[0]],
      [
        "Unclassified",
        formatShare(unclassifiedBytes, report.total_bytes),
        `${formatBytes(unclassifiedBytes)}, overload or one-sided`,
      ],
    ]),
    createSection(
      `Mean ${chart.stepDescription} rate`,
      createChart(chart, { isStacked: true, highlights: listGapHighlights(range) }),
    ),
    createSection("Totals", createTotalsTable(report, dimension, getColor)),
    statement &&
      createOverloadSection(
        statement.usage.filter(({ kind }) => kind === "link"),
        replacePeriod(range),
      ),
    hasOverload &&
      !statement &&
      createNotice(
        "The causes of unclassified-overload are counted only for all directions together.",
        "",
        createLink("Show all directions", buildChangedUrl({ direction: null })),
      ),
    createRangeFooter(range),
  ];
}

/** A breakdown covers at most an hour, so this selects the last one of `range`. @type {(range: Coverage, label: string) => string} */
function buildBreakdownUrl(range, label) {
  const { application, link, direction } = getRoute().parameters;
  const endMs = Math.min(Date.parse(range.to), Date.parse(range.versions.at(-1)?.hour ?? range.to) + HOUR_MS);
  const startMs = Math.max(Date.parse(range.from), endMs - HOUR_MS);
  const period = { start: new Date(startMs).toISOString(), minutes: (endMs - startMs) / 60_000 };
  return buildPageUrl("breakdown", { ...replacePeriod(range), ...period, label, application, link, direction });
}

/** @type {(report: TrafficReport, dimension: Dimension, getColor: (name: string) => string) => Child} */
function createTotalsTable(report, dimension, getColor) {
  const { title, drillDown } = DIMENSIONS[dimension];
  /** @type {(row: TrafficRow) => string} */
  const getRowColor = (row) => getColor(row[dimension]);
  /** @type {(row: TrafficRow) => Child} */
  const renderName = (row) => {
    const href = buildChangedUrl({ [dimension]: row[dimension], group_by: drillDown });
    const hasBreakdown = dimension === "label" && ["other", "web"].includes(row.label);
    return createLegendEntry(getRowColor(row), [
      createLink(row[dimension], href),
      hasBreakdown && [" · ", createLink("top servers", buildBreakdownUrl(report.range, row.label))],
    ]);
  };
  return createTable(report.rows, [
    { title, render: renderName, isText: true, total: "Total" },
    ...listCounterColumns(report, getRowColor),
    { title: "Mean rate", render: (row) => formatRate(row.bits_per_second) },
  ]);
}
