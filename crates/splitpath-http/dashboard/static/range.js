// The controls that select a range, and the description of what a range covers.

import { createCaption, createElement, createNotice, createParameterSelect, createSelect, listOptions } from "./dom.js";
import { formatCount, formatSourceQuality, formatTime } from "./format.js";
import { changeParameters, getRoute } from "./route.js";

const DAY_MS = 86_400_000;
const NO_PERIOD = { day: null, week: null, month: null, year: null, from: null, to: null };
const PERIOD_INPUTS = [
  { name: "day", title: "Day", type: "date" },
  { name: "week", title: "Week", type: "week" },
  { name: "month", title: "Month", type: "month" },
  { name: "year", title: "Year", type: "number" },
  { name: "from", title: "From", type: "datetime-local" },
  { name: "to", title: "To", type: "datetime-local" },
];
const LISTED_CORRECTION_COUNT = 10;

/** Returns parameters that select the same range and versions again. @type {(range: Coverage) => QueryParameters} */
export function pinRange({ from, to, time_zone, as_of, links_version }) {
  return { from, to, time_zone, as_of, links_version };
}

/** Converts "2027-01-04" to "2027-W01". @type {(date: string) => string} */
function findIsoWeek(date) {
  const thursday = new Date(date);
  thursday.setUTCDate(thursday.getUTCDate() + 4 - (thursday.getUTCDay() || 7));
  const year = thursday.getUTCFullYear();
  const week = Math.floor((thursday.getTime() - Date.UTC(year, 0)) / (7 * DAY_MS)) + 1;
  return `${year}-W${String(week).padStart(2, "0")}`;
}

/** @type {(range: Coverage) => HTMLElement[]} */
export function createRangeControls(range) {
  const { parameters } = getRoute();
  const date = range.from.slice(0, 10);
  /** @type {Record<string, QueryParameters>} */
  const periodsAtStart = {
    day: { day: date },
    week: { week: findIsoWeek(date) },
    month: { month: date.slice(0, 7) },
    year: { year: date.slice(0, 4) },
    from: { from: range.from.slice(0, 16), to: range.to.slice(0, 16) },
  };
  const activeInputs = PERIOD_INPUTS.filter(({ name }) => parameters[name]);
  const inputs = activeInputs.map(({ name, title, type }) => {
    const input = createElement("input", { type, value: parameters[name], "aria-label": title });
    const applyValue = () => input.value && changeParameters({ [name]: input.value });
    // Typing fires "change" for every digit, so typed values apply on Enter or when the focus leaves.
    let isTyping = false;
    input.addEventListener("keydown", (event) => {
      isTyping = true;
      if (event.key === "Enter") applyValue();
    });
    input.addEventListener("change", () => isTyping || applyValue());
    input.addEventListener("blur", () => input.value !== parameters[name] && applyValue());
    return createElement("label", {}, title, input);
  });
  return [
    createSelect(
      "Period",
      [
        ["", "Latest 24 hours"],
        ["day", "Day"],
        ["week", "Week"],
        ["month", "Month"],
        ["year", "Year"],
        ["from", "Custom"],
      ],
      activeInputs[0]?.name ?? "",
      (kind) => changeParameters({ ...NO_PERIOD, ...periodsAtStart[kind] }),
    ),
    ...inputs,
    createParameterSelect("Time zone", "time_zone", listOptions(["UTC", ...Intl.supportedValuesOf("timeZone")])),
  ];
}

/** @type {(range: Coverage) => string} */
export function formatPeriod(range) {
  return `${formatTime(range.from)} to ${formatTime(range.to)} (${range.time_zone})`;
}

/** @type {(report: {is_estimate: boolean, notes: string[]}) => Child[]} */
export function createReportNotices({ is_estimate, notes }) {
  return [
    is_estimate && createNotice("Estimate: some bytes were scaled up from a sampled source.", "warning"),
    ...notes.map((note) => createNotice(note, "")),
  ];
}

/** @type {(range: Coverage) => Child[]} */
export function createRangeNotices(range) {
  const unpublished = range.unpublished_hours;
  const quality = formatSourceQuality(range.source_quality);
  return [
    unpublished.length > 0 &&
      createNotice(
        `Incomplete: the ${formatCount(unpublished.length)} hours from ${formatTime(unpublished[0])} on are not yet published.`,
        "warning",
      ),
    ...createReportNotices(range),
    quality !== "" && createNotice(`The sources reported ${quality}.`, "warning"),
  ];
}

/** @type {(range: Coverage) => HTMLElement} */
export function createVersionCaption(range) {
  const corrected = range.versions.filter(({ version }) => version > 1);
  const parts = [
    `${formatCount(range.versions.length - corrected.length)} hours at version 1`,
    ...corrected
      .slice(0, LISTED_CORRECTION_COUNT)
      .map(({ hour, version }) => `${formatTime(hour)} at version ${version}`),
    corrected.length > LISTED_CORRECTION_COUNT && `${corrected.length - LISTED_CORRECTION_COUNT} more corrected hours`,
    range.empty_hour_count > 0 && `${formatCount(range.empty_hour_count)} hours without records, counted as zero`,
  ];
  return createCaption(
    `Versions used: ${parts.filter(Boolean).join("; ")}. Reproduce this range with --as-of ${range.as_of} --links-version ${range.links_version}.`,
  );
}
