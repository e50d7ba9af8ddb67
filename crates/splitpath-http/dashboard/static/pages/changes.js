// Compares two periods, ranked by what moved most.

import { fetchJson } from "../api.js";
import { createParameterInput, createParameterSelect } from "../controls.js";
import { createRangeFooter, createRangeNotices, formatGapLinks, formatPeriod } from "../coverage.js";
import {
  createBar,
  createCaption,
  createFigures,
  createLink,
  createNotice,
  createSection,
  createTable,
} from "../dom.js";
import { formatCount, formatPercentChange, formatRate, formatRateChange } from "../format.js";
import { fetchLinks } from "../link-settings.js";
import { createRangeControls, replacePeriod } from "../range.js";
import { buildPageUrl, getRoute, getSelectionParameters } from "../route.js";
import { formatTimeRange } from "../time.js";

const LISTED_CHANGE_COUNT = 25;
const [INCREASE_COLOR, DECREASE_COLOR] = ["#2f6fde", "#f0a62b"];

/** @type {(title: string, dimension: Dimension, changes: RateChange[], range: Coverage) => Child} */
function createChangeSection(title, dimension, changes, range) {
  const maxChange = Math.max(1, ...changes.map((row) => Math.abs(row.change_bits_per_second)));
  const { link } = getRoute().parameters;
  /** @type {(row: RateChange) => Child} */
  const renderBar = ({ change_bits_per_second: change }) =>
    createBar([{ percent: (Math.abs(change) * 100) / maxChange, color: change < 0 ? DECREASE_COLOR : INCREASE_COLOR }]);
  const table = createTable(changes.slice(0, LISTED_CHANGE_COUNT), [
    {
      title: "Name",
      isText: true,
      render: ({ name, label }) =>
        createLink(name, buildPageUrl("traffic", { ...replacePeriod(range), link, label, [dimension]: name })),
    },
    { title: "Change", render: (row) => formatRateChange(row.change_bits_per_second) },
    { title: "", render: renderBar },
    { title: "In percent", render: (row) => formatPercentChange(row.change_percent, 1) },
    { title: "Before", render: (row) => formatRate(row.baseline_bits_per_second) },
    { title: "After", render: (row) => formatRate(row.bits_per_second) },
  ]);
  const caption = createCaption(
    `These are the largest ${LISTED_CHANGE_COUNT} of ${formatCount(changes.length)}. The export has all.`,
  );
  return changes.length > 0 && createSection(title, table, changes.length > LISTED_CHANGE_COUNT && caption);
}

/** The baseline is also the remedy if the page cannot be shown. @type {(range?: TimeRange) => Child[]} */
export function createPeriodControls(range) {
  const baseline = getRoute().parameters.baseline ?? "";
  return [
    ...createRangeControls(range),
    createParameterInput("Baseline, as 2026-12 or 2026-W50", "baseline", "text", baseline),
  ];
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadChanges({ link, baseline: baselineText }) {
  const parameters = { ...getSelectionParameters(), link, baseline: baselineText };
  /** @type {Comparison} */
  const { total, range, baseline, applications, links, labels } = await fetchJson("comparison", parameters);
  const { options } = await fetchLinks();
  return {
    title: "What changed",
    subtitle: `${formatPeriod(range)}${link ? ` · link ${link}` : ""}`,
    exports: {
      Export: {
        path: "comparison",
        parameters: { ...parameters, as_of: range.as_of, links_version: range.links_version },
      },
    },
    createControls: () => [
      ...createPeriodControls(range),
      createParameterSelect("Link or group", "link", [["", "All links"], ...options]),
    ],
    content: [
      createRangeNotices(range),
      !baseline.is_complete &&
        createNotice(
          `The baseline has missing data${baseline.gaps.length > 0 ? `, of ${formatGapLinks(baseline.gaps)}` : ""}.`,
          "warning",
        ),
      labels.length === 0
        ? createCaption("Neither period has published traffic.")
        : createFigures([
            ["Mean rate before", formatRate(total.baseline_bits_per_second), formatTimeRange(baseline)],
            ["Mean rate after", formatRate(total.bits_per_second), formatTimeRange(range)],
            ["Change", formatPercentChange(total.change_percent, 1), formatRateChange(total.change_bits_per_second)],
          ]),
      createChangeSection("Applications", "application", applications, range),
      createChangeSection("Links", "link", links, range),
      createChangeSection("Labels", "label", labels, range),
      createRangeFooter(range),
    ],
  };
}
