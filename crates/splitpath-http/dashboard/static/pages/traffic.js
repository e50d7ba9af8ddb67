// Traffic over time, by label, application, link or direction.

import { fetchJson } from "../api.js";
import { createChart, sumSeries } from "../chart.js";
import { assignColors } from "../colors.js";
import { describeVolume, isUnclassified, listCounterColumns, sumUnclassifiedBytes } from "../columns.js";
import {
  createButtonLink,
  createCaption,
  createElement,
  createExportLinks,
  createFigures,
  createGroup,
  createLegendEntry,
  createParameterSelect,
  createSection,
  createTable,
  createTitle,
  listOptions,
} from "../dom.js";
import { formatBytes, formatRate, formatShare, formatTime } from "../format.js";
import { createRangeControls, createRangeNotices, createVersionCaption, formatPeriod, pinRange } from "../range.js";
import { buildChangedUrl, getRangeParameters } from "../route.js";
import { fetchSeries } from "../series.js";

/** @type {Record<Dimension, {title: string, drillDown: Dimension}>} */
const DIMENSIONS = {
  label: { title: "Label", drillDown: "application" },
  application: { title: "Application", drillDown: "link" },
  link: { title: "Link", drillDown: "direction" },
  direction: { title: "Direction", drillDown: "label" },
};
const MAX_PERIOD_COUNT = 800;

/** @type {(parameters: Record<string, string>) => Promise<Child[]>} */
export async function renderTraffic({ label, application, link, direction, group_by = "label" }) {
  const dimension = /** @type {Dimension} */ (group_by);
  const filters = { label, application, link, direction };
  /** @type {TrafficReport} */
  const report = await fetchJson("traffic", { ...getRangeParameters(), ...filters, group_by });
  const { range, rows } = report;
  const names = rows.map((row) => row[dimension]);
  const getColor = assignColors(dimension, names);
  // On top of the stack, an overload does not distort the other series.
  const stackedNames = names.toSorted((left, right) => Number(isUnclassified(left)) - Number(isUnclassified(right)));
  const [chart, labels, filterControls] = await Promise.all([
    fetchSeries({ range, filters, dimension, maxPeriodCount: MAX_PERIOD_COUNT }, stackedNames, getColor),
    dimension === "label"
      ? report
      : /** @type {Promise<TrafficReport>} */ (fetchJson("traffic", { ...pinRange(range), ...filters })),
    fetchFilterControls(range, filters),
  ]);
  const header = [
    createTitle(
      `Traffic by ${dimension}`,
      formatPeriod(range),
      ...createExportLinks("traffic", { ...pinRange(range), ...filters, group_by }),
    ),
    createGroup("controls", ...createRangeControls(range), ...filterControls),
    ...createRangeNotices(range),
  ];
  if (rows.length === 0) return [...header, createCaption("No published traffic matches this selection.")];

  const rates = sumSeries(chart);
  const peakIndex = rates.indexOf(Math.max(...rates));
  const unclassifiedBytes = sumUnclassifiedBytes(labels);
  return [
    ...header,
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
    createSection(`Mean ${chart.stepDescription} rate`, createChart(chart, { isStacked: true })),
    createSection("Totals", createTotalsTable(report, dimension, getColor)),
    createVersionCaption(range),
  ];
}

/** @type {(range: Coverage, filters: Record<Dimension, string>) => Promise<Child[]>} */
async function fetchFilterControls(range, { label, application }) {
  const [links, settings] = await Promise.all([
    /** @type {Promise<TrafficReport>} */ (fetchJson("traffic", { ...pinRange(range), group_by: "link" })),
    /** @type {Promise<{groups: object}>} */ (fetchJson("links")),
  ]);
  const linkNames = [...Object.keys(settings.groups), ...links.rows.map((row) => row.link).sort()];
  const activeFilters = Object.entries({ label, application }).filter(([, value]) => value);
  return [
    createParameterSelect(
      "Group by",
      "group_by",
      Object.entries(DIMENSIONS).map(([name, { title }]) => [name, title]),
    ),
    createParameterSelect("Link or group", "link", [["", "All links"], ...listOptions(linkNames)]),
    createParameterSelect("Direction", "direction", [["", "All directions"], ...listOptions(["in", "out", "unknown"])]),
    ...activeFilters.map(([name, value]) =>
      createButtonLink(`${value} ×`, buildChangedUrl({ [name]: null, group_by: name })),
    ),
  ];
}

/** @type {(report: TrafficReport, dimension: Dimension, getColor: (name: string) => string) => HTMLElement} */
function createTotalsTable(report, dimension, getColor) {
  const { title, drillDown } = DIMENSIONS[dimension];
  /** @type {(row: TrafficRow) => string} */
  const getRowColor = (row) => getColor(row[dimension]);
  /** @type {(row: TrafficRow) => Child} */
  const renderName = (row) => {
    const href = buildChangedUrl({ [dimension]: row[dimension], group_by: drillDown });
    return createLegendEntry(getRowColor(row), createElement("a", { href }, row[dimension]));
  };
  return createTable(report.rows, [
    { title, render: renderName, isText: true, total: "Total" },
    ...listCounterColumns(report, getRowColor),
    { title: "Mean rate", render: (row) => formatRate(row.bits_per_second) },
  ]);
}
