// Compares a peer's samples with ours, and explains the difference between the billable rates.

import { requestJson } from "../api.js";
import { createChart } from "../chart.js";
import { createParameterInput, createParameterSelect, listOptions } from "../controls.js";
import { createRangeFooter, createRangeNotices, formatPeriod } from "../coverage.js";
import { createCaption, createFieldError, createFigures, createNotice, createSection, createTable } from "../dom.js";
import { formatBillableRate, formatCount, formatPercentChange, formatRateChange } from "../format.js";
import { DIRECTION_RULES, fetchLinks } from "../link-settings.js";
import { loaded } from "../loader.js";
import { parseRate } from "../parse.js";
import { createTimeZoneSelect } from "../range.js";
import { buildChangedUrl, getRoute, reloadRoute } from "../route.js";
import { buildSampleChart } from "../series.js";
import { formatTimeRange, localizeTimes } from "../time.js";
import { createElement } from "../vendor/preact.js";

const BYTE_UNITS = ["bytes", "kilobytes", "megabytes", "gigabytes", "kibibytes", "mebibytes", "gibibytes"];
const BYTE_RATE_UNITS = BYTE_UNITS.map((unit) => `${unit}-per-second`);
const UNITS = ["bps", "kbps", "mbps", "gbps", ...BYTE_RATE_UNITS, ...BYTE_UNITS, "counter", "counter32", "counter64"];
const TEXT_OPTIONS = {
  invoiced_rate: "Invoiced rate, as 103.2G",
  time_column: "Time column",
  in_column: "In column",
  out_column: "Out column",
};
/** @type {Record<string, {name: string, color: string}>} */
const AGREEMENTS = {
  differs: { name: "The samples differ", color: "#dc3d3d30" },
  peer_missing: { name: "The peer has no sample", color: "#8b5cd630" },
  own_missing: { name: "We have no sample", color: "#7a879b38" },
};
/** Clears the options that describe one file. */
const NO_LAYOUT = { unit: null, time_column: null, in_column: null, out_column: null };
const LISTED_RANGE_COUNT = 200;
const MAX_FILE_MEBIBYTES = 8;

/** The peer's file is too large for the URL, so it lasts only as long as the browser's page. @type {File | undefined} */
let peerFile;
/** The options that belong to `peerFile`. A link from another page has none. @type {QueryParameters} */
let fileOptions = {};
/** Why the chosen file is not used. */
let fileError = "";
/** A file input is emptied by replacing it. */
let resetCount = 0;

/** @returns {Child} */
function createFileInput() {
  /** @type {(event: Event) => Promise<void>} */
  const onChange = async (event) => {
    const file = /** @type {HTMLInputElement} */ (event.currentTarget).files?.[0];
    const isTooLarge = file && file.size > MAX_FILE_MEBIBYTES * 2 ** 20;
    fileError = isTooLarge ? `The file exceeds ${MAX_FILE_MEBIBYTES} MiB. Export one link and one month.` : "";
    const cleared = peerFile && peerFile.name !== file?.name ? NO_LAYOUT : {};
    // A browser refuses to send a file that has changed on disk, so its content is copied.
    peerFile = file && !isTooLarge ? new File([await file.arrayBuffer()], file.name) : undefined;
    history.replaceState(
      history.state,
      "",
      buildChangedUrl({ link: fileOptions.link, ...getRoute().parameters, ...cleared }),
    );
    reloadRoute();
  };
  /** Choosing the same file again then reads it again. @type {(event: Event) => void} */
  const onClick = (event) => {
    /** @type {HTMLInputElement} */ (event.currentTarget).value = "";
  };
  return createElement(
    "label",
    { key: "file" },
    "Peer's samples",
    createElement("input", { key: resetCount, type: "file", onChange, onClick }),
    createFieldError(fileError),
  );
}

/** @type {(dispute: Dispute, directionIndex: number) => Child} */
function createDirectionChart({ samples, differing_ranges }, directionIndex) {
  const chart = buildSampleChart(samples, [
    { name: "Ours", color: "#2f6fde", values: samples.map(({ own }) => own?.[directionIndex] ?? null) },
    { name: "Peer's", color: "#f0a62b", values: samples.map(({ peer }) => peer?.[directionIndex] ?? null) },
  ]);
  const highlights = Object.entries(AGREEMENTS).map(([agreement, style]) => {
    const ranges = differing_ranges.filter((range) => range.agreement === agreement);
    return { ...style, periods: ranges.map(({ from, to }) => ({ startMs: Date.parse(from), endMs: Date.parse(to) })) };
  });
  return createChart(chart, { highlights });
}

/** @type {(dispute: Dispute) => Child[]} */
function createResults(dispute) {
  const { range, differing_ranges: ranges } = dispute;
  const unexplained = {
    cause: "unexplained",
    description: dispute.unexplained_description ?? "",
    bits_per_second: dispute.unexplained_bits_per_second,
    percent: dispute.unexplained_percent,
  };
  const causeTable = createTable(
    [...dispute.causes, unexplained],
    [
      { title: "Cause", isText: true, render: ({ cause }) => cause.replaceAll("_", " "), total: "Difference" },
      {
        title: "Share of our rate",
        render: (row) => formatPercentChange(row.percent),
        total: formatPercentChange(dispute.difference_percent),
      },
      {
        title: "Rate",
        render: (row) => formatRateChange(row.bits_per_second),
        total: formatRateChange(dispute.difference_bits_per_second),
      },
      { title: "Explanation", isProse: true, render: (row) => localizeTimes(row.description) },
    ],
  );
  const rangeTable = createTable(ranges.slice(0, LISTED_RANGE_COUNT), [
    { title: "Period", isText: true, render: formatTimeRange },
    {
      title: "Finding",
      isText: true,
      render: ({ agreement }) => AGREEMENTS[agreement]?.name ?? "Neither has a sample",
    },
    { title: "Intervals", render: (row) => formatCount(row.interval_count) },
  ]);
  return [
    createRangeNotices(range),
    dispute.notes.map((note) => createNotice(note, "")),
    createFigures([
      [
        "Our rate",
        formatBillableRate(dispute.own_bits_per_second),
        `${formatCount(dispute.own_bits_per_second)} bit/s`,
      ],
      [
        "Peer's rate",
        formatBillableRate(dispute.peer_bits_per_second),
        `${formatCount(dispute.peer_bits_per_second)} bit/s`,
      ],
      [
        "Difference",
        formatPercentChange(dispute.difference_percent),
        formatRateChange(dispute.difference_bits_per_second),
      ],
      ["Unexplained", formatPercentChange(unexplained.percent), formatRateChange(unexplained.bits_per_second)],
    ]),
    createSection("Causes of the difference", causeTable),
    createSection("Inbound", createDirectionChart(dispute, 0)),
    createSection("Outbound", createDirectionChart(dispute, 1)),
    createSection(
      "Intervals that differ",
      ranges.length > 0 ? rangeTable : createCaption("All agree, after framing and time shift."),
      ranges.length > LISTED_RANGE_COUNT &&
        createCaption(`The Excel export has all ${formatCount(ranges.length)} periods.`),
    ),
    createRangeFooter(range),
  ];
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadDispute(routeParameters) {
  if (peerFile && !routeParameters.link) {
    // A link from another page returns to the file. On this page, a URL without options resets the selection.
    if (loaded.pageName === "dispute") [peerFile, resetCount] = [undefined, resetCount + 1];
    else history.replaceState(history.state, "", buildChangedUrl(fileOptions));
  }
  const { link, period, time_zone, unit, peer_direction_rule, as_of, links_version, ...others } = getRoute().parameters;
  const { options } = await fetchLinks();
  const textOptions = Object.fromEntries(Object.keys(TEXT_OPTIONS).map((name) => [name, others[name]]));
  const parameters = {
    link: link ?? options[0]?.[0],
    month: period,
    time_zone,
    unit,
    peer_direction_rule,
    ...textOptions,
    as_of,
    links_version,
  };
  fileOptions = { link: parameters.link, period, time_zone, unit, peer_direction_rule, ...textOptions };
  /** @returns {Child[]} */
  const createControls = () => [
    createParameterSelect("Link or group", "link", options),
    createFileInput(),
    createParameterInput("Month, if not the file's", "period", "month", getRoute().parameters.period ?? "", {
      isOptional: true,
    }),
    createTimeZoneSelect(),
    createParameterSelect("Unit", "unit", [["", "From the header"], ...listOptions(UNITS)]),
    createParameterSelect("Peer's direction rule", "peer_direction_rule", [["", "Infer"], ...DIRECTION_RULES]),
    Object.entries(TEXT_OPTIONS).map(([name, title]) =>
      createParameterInput(title, name, "text", getRoute().parameters[name] ?? "", {
        parse: name === "invoiced_rate" ? parseRate : String,
      }),
    ),
  ];
  if (!peerFile) {
    const subtitle =
      "Choose a CSV or Excel file with the peer's 5-minute rates or SNMP octet counters. It is not stored.";
    const caption = createCaption(
      "The zone applies to times without an offset. The other options are needed only where the file's header does not settle them.",
    );
    return { title: "Disputes", subtitle, createControls, content: [caption] };
  }
  /** @type {ApiRequest} */
  const request = { path: "dispute", method: "POST", parameters, body: peerFile };
  /** @type {Dispute} */
  const dispute = await requestJson(request);
  const versions = { as_of: dispute.range.as_of, links_version: dispute.range.links_version };
  return {
    title: `Dispute about ${parameters.link}`,
    subtitle: `${formatPeriod(dispute.range)} · ${peerFile.name}`,
    exports: { Export: { ...request, parameters: { ...parameters, ...versions } } },
    createControls,
    content: createResults(dispute),
  };
}
