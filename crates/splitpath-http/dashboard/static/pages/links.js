// Links against capacity, and the 95th percentile statement.

/** @import {Column} from "../dom.js" */
import { fetchJson } from "../api.js";
import { createChart } from "../chart.js";
import { assignColors } from "../colors.js";
import { OUTCOME_CAPTION, OUTCOME_COLUMNS } from "../columns.js";
import {
  createBadge,
  createBar,
  createCaption,
  createElement,
  createExportLinks,
  createFigures,
  createGroup,
  createNotice,
  createParameterSelect,
  createSection,
  createTable,
  createTitle,
} from "../dom.js";
import { formatBytes, formatCount, formatPercent, formatRate, formatTime } from "../format.js";
import { createRangeControls, createRangeNotices, createVersionCaption, formatPeriod, pinRange } from "../range.js";
import { buildChangedUrl, getRangeParameters } from "../route.js";
import { fetchSeries } from "../series.js";

/** A month of 5-minute samples. */
const MAX_PERIOD_COUNT = 9000;
const DIRECTIONS = ["in", "out", "unknown"];
const [HIGH_UTILISATION_PERCENT, CRITICAL_UTILISATION_PERCENT] = [60, 80];

/** @type {Column<LinkUsage>} */
const NAME_COLUMN = {
  title: "Link or group",
  isText: true,
  render: ({ kind, name, links }) => {
    const href = buildChangedUrl({ link: kind === "total" ? null : name });
    return createGroup(
      "",
      createElement("a", { href, title: links.join(", ") }, name),
      " ",
      kind !== "link" && createBadge(`${links.length} links`, ""),
    );
  },
};

/** @type {Column<LinkUsage>[]} */
const STATEMENT_COLUMNS = [
  NAME_COLUMN,
  {
    title: "Billable rate",
    render: (usage) => createElement("strong", {}, formatRate(usage.billable_bits_per_second)),
  },
  { title: "95th in", render: (usage) => formatRate(usage.inbound.p95_bits_per_second) },
  { title: "95th out", render: (usage) => formatRate(usage.outbound.p95_bits_per_second) },
  { title: "Capacity", render: (usage) => formatRate(usage.capacity_bits_per_second) },
  { title: "Utilisation", render: (usage) => formatPercent(usage.p95_utilisation_percent) },
  { title: "", render: (usage) => createUtilisationBar(usage.p95_utilisation_percent ?? 0) },
  { title: "At peak", render: (usage) => formatPercent(usage.peak_utilisation_percent) },
  { title: "Busy hour", render: (usage) => formatTime(usage.busy_hour?.start ?? null) },
];

/** @type {(percent: number) => HTMLElement} */
function createUtilisationBar(percent) {
  let color = "#2fa56f";
  if (percent >= HIGH_UTILISATION_PERCENT) color = "#f0a62b";
  if (percent >= CRITICAL_UTILISATION_PERCENT) color = "#dc3d3d";
  return createBar([{ percent, color }]);
}

/** @type {(parameters: Record<string, string>) => Promise<Child[]>} */
export async function renderLinks({ link, direction_rule }) {
  /** @type {Statement} */
  const statement = await fetchJson("statement", { ...getRangeParameters(), direction_rule });
  const { range, usage } = statement;
  const total = usage[usage.length - 1];
  const selected = usage.find(({ name }) => name === link) ?? total;
  const unknownBytes = total.unknown_direction.bytes;
  return [
    createTitle(
      "Links and billing",
      formatPeriod(range),
      ...createExportLinks("statement", { ...pinRange(range), direction_rule }),
    ),
    createGroup(
      "controls",
      ...createRangeControls(range),
      createParameterSelect("Direction rule", "direction_rule", [
        ["max", "Higher direction"],
        ["max-per-interval", "Higher in each interval"],
        ["sum", "In plus out"],
        ["in", "In only"],
        ["out", "Out only"],
      ]),
    ),
    ...createRangeNotices(range),
    unknownBytes > 0 &&
      createNotice(`${formatBytes(unknownBytes)} have no direction, and count as a third direction.`, "warning"),
    ...(await renderUsage(selected, range)),
    createSection(
      "95th percentile statement",
      createTable(usage, STATEMENT_COLUMNS, (row) => row === selected),
      createCaption(
        `The highest ${formatCount(statement.discarded_sample_count)} of ${formatCount(statement.sample_count)} five-minute samples are discarded. Groups are summed per interval first.`,
      ),
      createCaption(`Billable rate: ${statement.direction_rule_description}.`),
      createCaption(`Byte definition: ${statement.byte_definition}.`),
    ),
    createSection(
      "Paths and inspection",
      createTable(usage, [
        NAME_COLUMN,
        { title: "Bytes", render: (row) => formatCount(row.bytes) },
        ...OUTCOME_COLUMNS,
      ]),
      createCaption(OUTCOME_CAPTION),
    ),
    createVersionCaption(range),
  ];
}

/** Returns the figures and the chart of one link or group. @type {(usage: LinkUsage, range: Coverage) => Promise<Child[]>} */
async function renderUsage(usage, range) {
  const filters = { link: usage.kind === "total" ? null : usage.name };
  const chart = await fetchSeries(
    { range, filters, dimension: "direction", maxPeriodCount: MAX_PERIOD_COUNT },
    DIRECTIONS,
    assignColors("direction", DIRECTIONS),
  );
  const { capacity_bits_per_second: capacity, busy_hour: busyHour } = usage;
  const thresholds = [{ name: "Billable rate", color: "var(--text)", value: usage.billable_bits_per_second }];
  if (capacity !== null) thresholds.push({ name: "Capacity", color: "var(--bad)", value: capacity });
  return [
    createFigures([
      ["Billable rate", formatRate(usage.billable_bits_per_second), usage.name],
      [
        "Utilisation at the 95th percentile",
        formatPercent(usage.p95_utilisation_percent),
        capacity === null ? "Use: splitpath links set-capacity" : `of ${formatRate(capacity)}`,
      ],
      [
        "Busy hour",
        formatRate(busyHour?.bits_per_second ?? null),
        busyHour ? `${busyHour.direction}, from ${formatTime(busyHour.start)}` : "",
      ],
      ["Volume", formatBytes(usage.bytes), `${formatCount(usage.bytes)} bytes`],
    ]),
    createSection(
      `Mean ${chart.stepDescription} rate of ${usage.name}`,
      createChart(chart, { isStacked: false, thresholds }),
    ),
  ];
}
