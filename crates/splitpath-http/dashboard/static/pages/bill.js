// One bill or its draft, with its samples and adjustments.

import { encodeJson, fetchJson, InvalidRequestError } from "../api.js";
import { prepareBillingChange } from "../billing-change.js";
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
import { createForm, createTokenInput } from "../form.js";
import { formatBillableRate, formatCount, formatExactRate, formatMoney, formatQuantity } from "../format.js";
import { buildChangedUrl, buildPageUrl, getRoute, NO_PERIOD } from "../route.js";
import { buildSampleChart, listGapHighlights } from "../series.js";
import { billingZones, formatTimeRange, formatZonedTime, localizeTimes } from "../time.js";
import { describeMeasurement } from "./contracts.js";

const LISTED_CHANGE_COUNT = 10;

/** @type {(segment: ChargeSegment) => Child} */
function createChargeSection(segment) {
  const { terms, interval_count, period_interval_count } = segment;
  const table = createTable(segment.lines, [
    {
      title: "Item",
      isText: true,
      render: (line) => (line.kind === "commit" ? "Commit" : `Above ${formatExactRate(line.above_bits_per_second)}`),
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
      `Billable rate ${formatBillableRate(segment.billable_bits_per_second)}: ${describeMeasurement(terms)}. `,
      segment.ratio && `The ratio of the directions is ${segment.ratio}. `,
      `Samples: ${formatCount(segment.measured_sample_count)} measured, ${formatCount(segment.partial_sample_count)} partial, ${formatCount(segment.unmeasured_sample_count)} unmeasured. `,
      interval_count < period_interval_count &&
        `The amounts are prorated to ${formatCount(interval_count)} of the period's ${formatCount(period_interval_count)} intervals.`,
    ),
  );
}

/** @type {(adjustment: Bill["adjustments"][0]) => Child} */
function renderReason({ reason, sample_changes: changes, charges: { as_of } }) {
  const rows = changes.slice(0, LISTED_CHANGE_COUNT).map((change) => {
    const url = buildPageUrl("hours", { ...NO_PERIOD, from: change.from, to: change.to, as_of, links_version: null });
    return createGroup(
      "muted",
      `${change.links.join(", ")}, `,
      createLink(formatTimeRange(change), url),
      `: ${localizeTimes(change.reason)}`,
    );
  });
  return [reason, rows, changes.length > rows.length && createCaption("The Excel export lists the other hours.")];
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
        render: (row) => (row.issued_at ? formatZonedTime(row.issued_at) : createBadge("pending", "warning")),
      },
      { title: "Reason", isProse: true, render: renderReason },
    ],
    { selected },
  );
  return adjustments.length > 0 && createSection("Adjustments", table);
}

/** @type {(bill: Bill, path: string) => Child} */
function createIssueForm(bill, path) {
  const pending = bill.number === null ? bill : bill.adjustments.find((row) => row.issued_at === null);
  /** @type {Parameters<typeof createForm>[0]["fields"]} */
  const fields = [];
  if (!pending?.charges.is_complete)
    fields.push({ name: "allow", title: "Issue although incomplete", type: "checkbox" });
  // The notes are those of the selected issue, which need not be the pending adjustment.
  if (pending !== bill || bill.range.notes.some((note) => note.startsWith("The billable rate can be too"))) {
    fields.push({ name: "accept", title: "Accept smoothed or shifted rates", type: "checkbox" });
  }
  return createForm({
    // Another period starts without the tick, and without an open confirmation.
    key: `issue ${path}`,
    action: pending === bill ? "Issue bill" : "Issue adjustment",
    version: bill.draft_digest,
    isHidden: !pending,
    fields,
    prepare: ({ texts }) =>
      prepareBillingChange({
        path,
        method: "POST",
        parameters: { expected_digest: bill.draft_digest },
        body: encodeJson({ allow_incomplete: Boolean(texts.allow), allow_smoothed_rates: Boolean(texts.accept) }),
      }),
  });
}

/** @type {(bill: Bill, path: string) => Child} */
function createVoidForm({ number }, path) {
  return createForm({
    key: `void ${path}`,
    version: number,
    isHidden: number === null,
    action: "Void bill",
    fields: [{ name: "reason", title: "Reason", required: true }],
    prepare: ({ texts: { reason } }) =>
      prepareBillingChange({ path: `${path}/void`, method: "POST", body: encodeJson({ reason, number }) }),
  });
}

/** @type {(bill: Bill) => Child} */
function createVoidNotices({ voiding, void_numbers: numbers }) {
  /** @type {(text: string, number: number | null) => Child} */
  const createBillLink = (text, number) => createLink(text, buildChangedUrl({ number, adjustment: null }));
  return voiding
    ? createNotice(
        `Void since ${voiding.voided_at}: ${voiding.reason}`,
        "bad",
        createBillLink("Show its replacement", null),
      )
    : numbers.map((number) =>
        createNotice(`Bill ${number} of this period is void.`, "", createBillLink("Show it", number)),
      );
}

/** @type {(bill: Bill, selected?: Bill["adjustments"][0]) => string} */
function describeStatus(bill, selected) {
  const { issued_at } = selected ?? bill;
  if (issued_at) return `${bill.voiding ? "Void. " : ""}Issued ${formatZonedTime(issued_at)}`;
  return selected ? "Pending: it follows the latest data" : "A draft follows the latest data";
}

/** An adjustment ends with its bill, and a pending one with its cause. @type {(path: string, number?: string, adjustment?: string) => Promise<Bill>} */
async function fetchBill(path, number, adjustment) {
  try {
    return await fetchJson(path, { adjustment, number, samples: "true" });
  } catch (error) {
    if (!adjustment || !(error instanceof InvalidRequestError)) throw error;
    return fetchBill(path, number);
  }
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadBill({ link, period, adjustment: requestedAdjustment, number }) {
  const { hash } = location;
  const path = `bills/${encodeURIComponent(link)}/${encodeURIComponent(period)}`;
  const bill = await fetchBill(path, number, requestedAdjustment);
  const { range, samples } = bill;
  billingZones.set(hash, range.time_zone);
  const selected = bill.adjustments.find((row) => row.number === Number(requestedAdjustment));
  const adjustment = selected?.number;
  const { charges } = selected ?? bill;
  const getColor = assignColors("direction", []);
  const chart = buildSampleChart(samples, [
    { name: "in", color: getColor("in"), values: samples.map((sample) => sample.in_bits_per_second) },
    { name: "out", color: getColor("out"), values: samples.map((sample) => sample.out_bits_per_second) },
  ]);
  const rates = charges.segments.map((segment) => segment.billable_bits_per_second);
  const thresholds = charges.segments.map(({ from, to, billable_bits_per_second: value }) => ({
    name: "Billable rate",
    color: THRESHOLD_COLOR,
    value,
    from,
    to,
  }));
  const issuedCount = bill.adjustments.filter((row) => row.issued_at).length;
  return {
    title: `${bill.number === null ? "Draft bill" : `Bill ${bill.number}`} for ${link}, ${period}`,
    subtitle: `${formatTimeRange(range)} (${range.time_zone})`,
    exports: {
      Export: { path, parameters: { adjustment, number } },
      "5-minute": { path, parameters: { adjustment, number, table: "samples", format: "csv" } },
    },
    createControls: () => [
      createParameterInput("Month", "period", "month", getRoute().parameters.period, {
        cleared: { adjustment: null, number: null },
      }),
    ],
    content: [
      createVoidNotices(bill),
      Number(requestedAdjustment) > 0 &&
        !selected &&
        createNotice(`This bill has no adjustment ${requestedAdjustment}, so it is shown without one.`, ""),
      selected &&
        createNotice(
          `These are the charges after adjustment ${selected.number}.`,
          "",
          createLink("Show the bill as issued", buildChangedUrl({ adjustment: null })),
        ),
      bill.adjustment_error && createNotice(bill.adjustment_error, "warning"),
      createRangeNotices(range, {}),
      createFigures([
        ["Total", formatMoney(charges.total, charges.currency), describeStatus(bill, selected)],
        [
          "With adjustments",
          formatMoney(bill.adjusted_total, charges.currency),
          formatQuantity(issuedCount, "issued adjustment"),
        ],
        [
          "Billable rate",
          rates.map(formatBillableRate).join(", then "),
          charges.is_complete ? "From complete data" : "From incomplete data",
        ],
      ]),
      charges.segments.map(createChargeSection),
      createAdjustmentSection(bill, selected),
      !bill.voiding &&
        createGroup(
          "actions",
          createGroup("controls", createTokenInput()),
          createIssueForm(bill, path),
          createVoidForm(bill, path),
        ),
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
