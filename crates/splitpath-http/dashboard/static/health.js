// Follows the cluster's status, and tells every page what needs attention.

import { requestJson } from "./api.js";
import { createLink, createNotice } from "./dom.js";
import { formatQuantity } from "./format.js";
import { buildPageUrl } from "./route.js";

/** Together, these show a node that hangs within 15 s. */
const [POLL_INTERVAL_MS, STATUS_TIMEOUT_MS] = [3000, 11_000];
const SUMMARY_ALARM_COUNT = 2;

/** The last status that arrived, and the error of any request since. @type {{status?: ClusterStatus, receivedAtMs: number, error?: Error}} */
export const health = { receivedAtMs: 0 };

const firstAttempt = Promise.withResolvers();

let nextStatus = Promise.withResolvers();

/** Resolves when the node has answered again. @returns {Promise<unknown>} */
export function waitForNextStatus() {
  return nextStatus.promise;
}

/** Resolves once `health` has a status or an error. @returns {Promise<unknown>} */
export function waitForFirstStatus() {
  return firstAttempt.promise;
}

/** Calls `onUpdate` after every attempt to read the status. @type {(onUpdate: () => void) => Promise<never>} */
export async function pollStatus(onUpdate) {
  for (;;) {
    await requestJson({ path: "status" }, STATUS_TIMEOUT_MS).then(
      (status) => Object.assign(health, { status, receivedAtMs: Date.now(), error: undefined }),
      (error) => Object.assign(health, { error }),
    );
    firstAttempt.resolve(null);
    if (!health.error) {
      nextStatus.resolve(null);
      nextStatus = Promise.withResolvers();
    }
    onUpdate();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

/** @type {(isSummary: boolean) => Child[]} */
export function createHealthNotices(isSummary) {
  if (health.error) return [createNotice(`This page may be out of date: ${health.error.message}`, "bad")];
  if (!health.status) return [];
  const { conditions, taps, published_until, waiting_for } = health.status;
  const ordered = conditions.toSorted((left, right) => left.severity.localeCompare(right.severity));
  const listed = isSummary ? ordered.slice(0, SUMMARY_ALARM_COUNT) : ordered;
  const link =
    listed.length < ordered.length &&
    createLink(`Show all ${formatQuantity(ordered.length, "alarm")}`, buildPageUrl("cluster"));
  const startupText = taps.some((tap) => tap.watermark)
    ? `No hour is published yet. The first report waits for ${waiting_for}.`
    : `No tap has sent records yet. Send a file with: splitpath tap --cluster CLIENT_TOML --name ${quoteArgument(taps[0]?.name ?? "NAME")} FILE`;
  return [
    listed.map(({ message, severity }, index) =>
      createNotice(message, severity === "critical" ? "bad" : "warning", index === listed.length - 1 && link),
    ),
    published_until === null && createNotice(startupText, ""),
  ];
}

/**
 * Quotes `text` for a POSIX shell, where it needs that.
 * @param {string} text
 */
function quoteArgument(text) {
  return /^[\w./:-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`;
}
