// Requests to the node that served this page.

const COUNTER_KEY = /(^|_)(bytes|packets|flows)$/;

/**
 * Encodes the parameters that have a value.
 * @param {QueryParameters} parameters
 * @returns {string} An empty string, or a query that starts with "?".
 */
export function encodeQuery(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => (value ?? "") !== "");
  return entries.length ? `?${new URLSearchParams(entries.map(([name, value]) => [name, String(value)]))}` : "";
}

/** @type {(path: string, parameters: QueryParameters) => string} */
export function buildApiUrl(path, parameters) {
  return `api/v1/${path}${encodeQuery(parameters)}`;
}

/**
 * Parses counters from their source text, because a number is rounded above 2^53.
 * @type {(key: string, value: unknown, context?: {source: string}) => unknown}
 */
function reviveCounter(key, value, context) {
  if (typeof value !== "number" || !COUNTER_KEY.test(key)) return value;
  if (!context) throw new Error("Exact counters need Chrome 114, Firefox 135, Safari 18.4 or a later version.");
  return BigInt(context.source);
}

/** @type {<T>(path: string, parameters?: QueryParameters) => Promise<T>} */
export async function fetchJson(path, parameters = {}) {
  const response = await fetch(buildApiUrl(path, parameters));
  const body = JSON.parse(await response.text(), reviveCounter);
  if (!response.ok) throw new Error(body.error);
  return body;
}
