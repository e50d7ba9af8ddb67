// Traffic over time, by one dimension.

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
import { fetchSeries, getGrouping, getRowName, listGapHighlights } from "../series.js";
import { formatTime, HOUR_MS } from "../time.js";

/** @type {Record<Dimension, {title: string, drillDown: Dimension}>} */
const DIMENSIONS = {
  label: { title: "Label", drillDown: "application" },
  application: { title: "Application", drillDown: "link" },
  link: { title: "Link", drillDown: "direction" },
  direction: { title: "Direction", drillDown: "label" },
  "remote-as": { title: "Remote network", drillDown: "link" },
  evidence: { title: "Evidence", drillDown: "label" },
  "reverse-link": { title: "Reverse link", drillDown: "direction" },
};
const MAX_PERIOD_COUNT = 800;
const INEXACT_CAPTION =
  "An hour lists only its largest networks. In the other hours, the bytes of a network with bounds are in the row other.";

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadTraffic({ link, direction, group_by = "label", ...others }) {
  if (!Object.hasOwn(DIMENSIONS, group_by))
    throw new InvalidRequestError(`group_by must be one of ${Object.keys(DIMENSIONS).join(", ")}, got "${group_by}"`);
  const dimension = /** @type {Dimension} */ (group_by);
  const { label, application, remote_as, evidence, reverse_link } = others;
  const filters = { label, application, link, direction, remote_as, evidence, reverse_link };
  const grouping = getGrouping(dimension);
  /** @type {TrafficReport} */
  const report = await fetchJson("traffic", { ...getSelectionParameters(), ...filters, group_by: grouping });
  const { range } = report;
  const [{ options }, results] = await Promise.all([fetchLinks(), loadResults(report, dimension, filters)]);
  const activeFilters = Object.entries(filters).filter(([, value]) => value);
  const parameters = { ...pinRange(range), ...filters, group_by: grouping };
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
      Object.entries({ label, application, remote_as, evidence, reverse_link }).map(
        ([name, value]) =>
          value &&
          createLink(`${value} ×`, buildChangedUrl({ [name]: null, group_by: name.replace("_", "-") }), "button"),
      ),
    ],
    content: [createRangeNotices(range), results],
  };
}

/** @type {(report: TrafficReport, dimension: Dimension, filters: QueryParameters) => Promise<Child>} */
async function loadResults(report, dimension, filters) {
  const { range, rows } = report;
  if (rows.length === 0) return createCaption("No published traffic matches this selection.");
  const names = rows.map((row) => getRowName(row, dimension));
  const getColor = assignColors(dimension, names);
  // On top of the stack, an overload does not distort the other series.
  const stackedNames = names.toSorted((left, right) => Number(isUnclassified(left)) - Number(isUnclassified(right)));
  const [chart, labels] = await Promise.all([
    fetchSeries({ range, filters, dimension, maxPeriodCount: MAX_PERIOD_COUNT }, stackedNames, getColor),
    dimension === "label" || filters.reverse_link
      ? report
      : /** @type {Promise<TrafficReport>} */ (fetchJson("traffic", { ...pinRange(range), ...filters })),
  ]);
  const hasOverload = labels.rows.some((row) => row.label === "unclassified-overload");
  /** @type {Statement | null} */
  const statement =
    hasOverload && !filters.direction && !filters.remote_as
      ? await fetchJson("statement", { ...pinRange(range), link: filters.link })
      : null;
  const rates = sumSeries(chart);
  const peakIndex = rates.indexOf(Math.max(...rates));
  // A flow that is not classified never counts as split.
  const unclassifiedBytes = filters.reverse_link ? 0n : sumUnclassifiedBytes(labels);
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
    rows.some((row) => row.bounds) && createCaption(INEXACT_CAPTION),
    hasOverload &&
      filters.direction &&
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
  const { remote_as, evidence, reverse_link } = getRoute().parameters;
  const { title, drillDown: usualDrillDown } = DIMENSIONS[dimension];
  // These filters cannot be combined with the application, nor a reverse link with the label.
  const isStored = !(remote_as || evidence || reverse_link) || usualDrillDown === "direction";
  const drillDown = isStored ? usualDrillDown : "link";
  /** @type {(row: TrafficRow) => string} */
  const getRowColor = (row) => getColor(getRowName(row, dimension));
  /** @type {(row: TrafficRow) => Child} */
  const renderName = (row) => {
    const name = getRowName(row, dimension);
    const filters = listRowFilters(row, dimension);
    const hasBreakdown = dimension === "label" && ["other", "web"].includes(row.label);
    return createLegendEntry(getRowColor(row), [
      filters ? createLink(name, buildChangedUrl({ ...filters, group_by: drillDown })) : name,
      hasBreakdown && [" · ", createLink("top servers", buildBreakdownUrl(report.range, row.label))],
    ]);
  };
  return createTable(report.rows, [
    { title, render: renderName, isText: true, total: "Total" },
    ...listCounterColumns(report, getRowColor),
    { title: "Mean rate", render: (row) => formatRate(row.bits_per_second) },
    ...(report.rows.some((row) => row.bounds) ? [{ title: "Bounds", render: formatBounds }] : []),
  ]);
}

/** Returns null if no filter selects the row. @type {(row: TrafficRow, dimension: Dimension) => QueryParameters | null} */
function listRowFilters(row, dimension) {
  const { link, remote_as, reverse_link } = row;
  if (dimension === "remote-as") return remote_as === "other" ? null : { remote_as };
  if (dimension === "reverse-link") return reverse_link === null ? null : { link, reverse_link };
  return { [dimension]: row[dimension] };
}

/** @type {(row: TrafficRow) => string} */
function formatBounds({ bounds }) {
  return bounds ? `${formatBytes(bounds.min_bytes)} to ${formatBytes(bounds.max_bytes)}` : "exact";
}
