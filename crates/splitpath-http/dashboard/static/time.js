// Times in the selected zone.

import { getRoute } from "./route.js";
import { TIME_ZONES } from "./time-zones.js";

export const INTERVAL_MS = 300_000;
export const HOUR_MS = 3_600_000;
export const DAY_MS = 86_400_000;
/** @type {Intl.DateTimeFormatOptions} */
export const WITH_MINUTES = { dateStyle: "medium", timeStyle: "short" };
/** @type {Intl.DateTimeFormatOptions} */
export const WITH_SECONDS = { dateStyle: "medium", timeStyle: "medium" };
/** A UTC time that is not the value of a command's option, which must stay as the command accepts it. */
const TIME_IN_TEXT = /(?<!--[\w-]+[ =])\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z/g;

/** Creating a formatter takes far longer than using it. @type {Map<string, Intl.DateTimeFormat>} */
const formatters = new Map();

/** By URL fragment, for the pages that show one contract or bill. @type {Map<string, string>} */
export const billingZones = new Map();

/** @returns {string} */
export function getTimeZone() {
  return billingZones.get(location.hash) ?? getRoute().parameters.time_zone ?? "UTC";
}

/** @type {(timeZone: string) => boolean} */
function isKnownTimeZone(timeZone) {
  try {
    return TIME_ZONES.includes(timeZone) || Boolean(new Intl.DateTimeFormat("en", { timeZone }));
  } catch {
    return false;
  }
}

/** The node refuses an unknown zone, and the frame must still be able to show that error. @returns {string} */
function getKnownTimeZone() {
  return isKnownTimeZone(getTimeZone()) ? getTimeZone() : "UTC";
}

/** @type {(options: Intl.DateTimeFormatOptions, locale?: string) => Intl.DateTimeFormat} */
function getFormatter(options, locale = "en-GB") {
  const zonedOptions = { timeZone: getKnownTimeZone(), ...options };
  const key = JSON.stringify([locale, zonedOptions]);
  const formatter = formatters.get(key) ?? new Intl.DateTimeFormat(locale, zonedOptions);
  formatters.set(key, formatter);
  return formatter;
}

/** @type {(timeMs: number, timeZone: string) => string} */
function formatOffset(timeMs, timeZone) {
  return getFormatter({ timeZone, timeZoneName: "shortOffset" }).formatToParts(timeMs).at(-1)?.value ?? "";
}

/**
 * Formats a time. Near a change of the zone's offset, where a local time can occur twice, it names the offset.
 * @type {(time: string | number | null, options?: Intl.DateTimeFormatOptions) => string}
 */
export function formatTime(time, options = WITH_MINUTES) {
  if (time === null) return "–";
  const timeMs = new Date(time).getTime();
  const { timeZone = getFormatter(options).resolvedOptions().timeZone } = options;
  const isNearChange =
    options.timeStyle && formatOffset(timeMs - HOUR_MS, timeZone) !== formatOffset(timeMs + HOUR_MS, timeZone);
  return getFormatter(options).format(timeMs) + (isNearChange ? ` ${formatOffset(timeMs, timeZone)}` : "");
}

/** For a time whose zone no heading states. @type {(time: string | null, timeZone?: string, options?: Intl.DateTimeFormatOptions) => string} */
export function formatZonedTime(time, timeZone = getKnownTimeZone(), options = WITH_MINUTES) {
  return time === null ? "–" : `${formatTime(time, { ...options, timeZone })} ${timeZone}`;
}

/** Converts the times in a node's message to `timeZone`, or the selected one. @type {(text: string, timeZone?: string) => string} */
export function localizeTimes(text, timeZone) {
  return text.replaceAll(TIME_IN_TEXT, (time) => formatZonedTime(time, timeZone, WITH_SECONDS));
}

/** Returns the value of a `datetime-local` input. A time without an offset is local already. @type {(time: string) => string} */
export function formatInputTime(time) {
  if (!/(Z|[+-]\d\d:\d\d)$/.test(time) || Number.isNaN(Date.parse(time))) return time;
  // The Swedish format is that of ISO 8601.
  return getFormatter({ dateStyle: "short", timeStyle: "short" }, "sv-SE").format(Date.parse(time)).replace(" ", "T");
}

/** @type {(range: {from: string, to: string}) => string} */
export function formatTimeRange({ from, to }) {
  return `${formatTime(from)} to ${formatTime(to)}`;
}

/** Adds to a month such as "2027-01". @type {(month: string, monthCount: number) => string} */
export function addMonths(month, monthCount) {
  const date = new Date(month);
  date.setUTCMonth(date.getUTCMonth() + monthCount);
  return date.toISOString().slice(0, 7);
}
