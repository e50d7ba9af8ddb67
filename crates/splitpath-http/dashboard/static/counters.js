// The flows of a statement's links, beside their routers' interface counters.

import { fetchJson } from "./api.js";
import { createBadge, createCaption, createSection, createTable } from "./dom.js";
import { formatBytes, formatCount, formatPercentChange, formatQuantity } from "./format.js";
import { pinRange } from "./range.js";
import { formatTime } from "./time.js";

const TITLE = "Interface counters";
const LISTED_ROW_COUNT = 12;

/** @type {(row: ReconciliationRow) => number} */
function getDeviation({ difference_percent: percent }) {
  return percent === null ? Number.MAX_VALUE : Math.abs(percent);
}

/** @type {(row: ReconciliationRow) => Child} */
function renderResult({ partial_interval_count: count }) {
  return count > 0 ? createBadge(formatQuantity(count, "partial interval"), "warning") : "within the tolerance";
}

/** @type {(statement: Statement) => Promise<Child>} */
export async function loadCounterSection({ range, link, checked_periods: periods }) {
  if (periods.length === 0) {
    return createSection(TITLE, createCaption("No link of this selection was checked against interface counters."));
  }
  /** @type {{rows: ReconciliationRow[]}} */
  const { rows } = await fetchJson("reconciliation", { ...pinRange(range), link });
  rows.sort(
    (left, right) =>
      right.partial_interval_count - left.partial_interval_count || getDeviation(right) - getDeviation(left),
  );
  const table = createTable(rows.slice(0, LISTED_ROW_COUNT), [
    { title: "Link", isText: true, render: (row) => `${row.link}, ${row.direction}` },
    { title: "Result", isText: true, render: renderResult },
    { title: "Difference", render: (row) => formatPercentChange(row.difference_percent) },
    { title: "Hour", isText: true, render: (row) => formatTime(row.hour) },
    { title: "Counters", render: (row) => formatBytes(row.counter_bytes) },
    { title: "Flows", render: (row) => formatBytes(row.flow_bytes) },
    { title: "Framing", render: (row) => formatBytes(row.framing_bytes) },
  ]);
  const linkCount = new Set(periods.map((period) => period.link)).size;
  const caption = `${formatQuantity(linkCount, "link")} checked. These are the largest differences of ${formatCount(rows.length)}, by direction and hour.`;
  return createSection(TITLE, table, createCaption(caption));
}
