// One bill or its draft, with its samples and adjustments.

import { encodeJson, fetchJson } from "../api.js";
import { createChart } from "../chart.js";
import { assignColors, THRESHOLD_COLOR } from "../colors.js";
import { createParameterInput } from "../controls.js";
import { createRangeFooter, createRangeNotices } from "../coverage.js";
import {
  createBadge,
  createCaption,
  createFigures,
  createGroup,
  createLink,
  createNotice,
  createSection,
  createTable,
} from "../dom.js";
import { createForm, createTokenInput, submitChange } from "../form.js";
import { formatCount, formatMoney, formatQuantity, formatRate } from "../format.js";
import { createTimeZoneSelect } from "../range.js";
import { buildChangedUrl, getRoute } from "../route.js";
import { buildSampleChart, listGapHighlights } from "../series.js";
import { formatTime, formatTimeRange, getTimeZone, localizeTimes } from "../time.js";
import { describeMeasurement } from "./contracts.js";

/** @type {(segment: ChargeSegment) => Child} */
function createChargeSection(segment) {
  const { terms, interval_count, period_interval_count } = segment;
  const table = createTable(segment.lines, [
    {
      title: "Item",
      isText: true,
      render: (line) => (line.kind === "commit" ? "Commit" : `Above ${formatRate(line.above_bits_per_second)}`),
    },
    { title: "Amount", render: (line) => formatMoney(line.amount, terms.currency) },
    { title: "Bit/s", render: (line) => formatCount(line.bits_per_second) },
    { title: "Per Mbit/s and month", render: (line) => formatMoney(line.price, terms.currency) },
  ]);
  return createSection(
    `Charges for ${formatTimeRange(segment)}`,
    segment.exceeds_max_ratio && createNotice(`The peering ratio exceeds its limit of ${terms.max_ratio}.`, "warning"),
    table,
    createCaption(
      `Billable rate ${formatRate(segment.billable_bits_per_second)}: ${describeMeasurement(terms)}. `,
      segment.ratio && `The ratio of the directions is ${segment.ratio}. `,
      `Samples: ${formatCount(segment.measured_sample_count)} measured, ${formatCount(segment.partial_sample_count)} partial, ${formatCount(segment.unmeasured_sample_count)} unmeasured. `,
      interval_count < period_interval_count &&
        `The amounts are prorated to ${formatCount(interval_count)} of the period's ${formatCount(period_interval_count)} intervals.`,
    ),
  );
}

/** @type {(bill: Bill, selected?: Bill["adjustments"][0]) => Child} */
function createAdjustmentSection({ adjustments, charges: { currency } }, selected) {
  const table = createTable(
    adjustments,
    [
      {
        title: "Number",
        isText: true,
        render: ({ number }) => createLink(`Adjustment ${number}`, buildChangedUrl({ adjustment: number })),
      },
      { title: "Amount", render: (row) => formatMoney(row.amount, currency) },
      { title: "New total", render: (row) => formatMoney(row.charges.total, currency) },
      {
        title: "Issued",
        render: (row) => (row.issued_at ? formatTime(row.issued_at) : createBadge("pending", "warning")),
      },
      { title: "Reason", isText: true, render: (row) => localizeTimes(row.reason) },
    ],
    { selected },
  );
  return adjustments.length > 0 && createSection("Adjustments", table);
}

/** @type {(bill: Bill, path: string) => Child} */
function createIssueSection(bill, path) {
  const pending = bill.number === null ? bill : bill.adjustments.find((row) => row.issued_at === null);
  if (!pending) return null;
  const action = pending === bill ? "Issue bill" : "Issue adjustment";
  const form = createForm({
    action,
    fields: pending.charges.is_complete
      ? []
      : [{ name: "allow", title: "Issue although incomplete", type: "checkbox" }],
    submit: ({ allow }) =>
      submitChange({ path, method: "POST", body: encodeJson({ allow_incomplete: Boolean(allow) }) }),
  });
  return createGroup("controls", createTokenInput(), form);
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadBill({ link, period, adjustment }) {
  const path = `bills/${encodeURIComponent(link)}/${encodeURIComponent(period)}`;
  /** @type {Bill} */
  const bill = await fetchJson(path, { adjustment, samples: "true" });
  const { range, samples } = bill;
  const selected = bill.adjustments.find(({ number }) => number === Number(adjustment));
  const { charges } = selected ?? bill;
  const getColor = assignColors("direction", []);
  const chart = buildSampleChart(samples, [
    { name: "in", color: getColor("in"), values: samples.map((sample) => sample.in_bits_per_second) },
    { name: "out", color: getColor("out"), values: samples.map((sample) => sample.out_bits_per_second) },
  ]);
  const rates = charges.segments.map((segment) => segment.billable_bits_per_second);
  const thresholds = rates.map((value) => ({ name: "Billable rate", color: THRESHOLD_COLOR, value }));
  const issuedCount = bill.adjustments.filter((row) => row.issued_at).length;
  return {
    title: `${bill.number === null ? "Draft bill" : `Bill ${bill.number}`} for ${link}, ${period}`,
    subtitle: `${formatTimeRange(range)} (${getTimeZone()})`,
    exports: {
      Export: { path, parameters: { adjustment } },
      "5-minute": { path, parameters: { adjustment, table: "samples", format: "csv" } },
    },
    createControls: () => [
      createParameterInput("Month", "period", "month", getRoute().parameters.period),
      createTimeZoneSelect(),
    ],
    content: [
      selected &&
        createNotice(
          `These are the charges after adjustment ${selected.number}.`,
          "",
          createLink("Show the bill as issued", buildChangedUrl({ adjustment: null })),
        ),
      bill.adjustment_error && createNotice(bill.adjustment_error, "warning"),
      createRangeNotices(range),
      createFigures([
        [
          "Total",
          formatMoney(charges.total, charges.currency),
          bill.issued_at ? `Issued ${formatTime(bill.issued_at)}` : "A draft follows the latest data",
        ],
        [
          "With adjustments",
          formatMoney(bill.adjusted_total, charges.currency),
          formatQuantity(issuedCount, "issued adjustment"),
        ],
        [
          "Billable rate",
          rates.map(formatRate).join(", then "),
          charges.is_complete ? "From complete data" : "From incomplete data",
        ],
      ]),
      charges.segments.map(createChargeSection),
      createAdjustmentSection(bill, selected),
      createIssueSection(bill, path),
      samples.length > 0 &&
        createSection(
          "Samples, with framing",
          createChart(chart, { thresholds, highlights: listGapHighlights(range) }),
          createCaption(`Digest of the samples: ${charges.samples_digest}`),
        ),
      createRangeFooter(range),
    ],
  };
}
