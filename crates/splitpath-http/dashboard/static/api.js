// Requests to the node that served this page.

const COUNTER_KEY = /(^|_)(bytes|packets|flows)$/;
/** Longer than the node's own timeout of a request, whose error names the cause. */
const DEFAULT_TIMEOUT_MS = 125_000;

/** A refusal that repeating the same request does not cure. */
export class InvalidRequestError extends Error {}

/** The change is based on data that has changed since. */
export class OutdatedRequestError extends InvalidRequestError {}

/** The node has not accepted the token, and so has not looked at the request. */
export class AccessError extends InvalidRequestError {}

/** No response has arrived. */
export class NetworkError extends Error {}

/** Authorizes changes. It is kept in memory only. */
export const adminCredential = { token: "" };

/**
 * Encodes the parameters that have a value.
 * @param {QueryParameters} parameters
 * @returns {string} An empty string, or a query that starts with "?".
 */
export function encodeQuery(parameters) {
  const entries = Object.entries(parameters).filter(([, value]) => (value ?? "") !== "");
  return entries.length ? `?${new URLSearchParams(entries.map(([name, value]) => [name, String(value)]))}` : "";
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

/** @type {(request: ApiRequest, timeoutMs?: number) => Promise<{content: Blob, headers: Headers}>} */
async function sendRequest({ path, parameters = {}, method = "GET", body }, timeoutMs = DEFAULT_TIMEOUT_MS) {
  const headers = new Headers();
  // A dispute only reads, so a wrong token would make the browser wait for a sign-in.
  if (method !== "GET" && path !== "dispute" && adminCredential.token) {
    if (/[^ -~]/.test(adminCredential.token))
      throw new InvalidRequestError("the admin token has a character that no token has");
    headers.set("Authorization", `Bearer ${adminCredential.token}`);
  }
  // `fetch` would resolve such a segment, and send the request to another path.
  const dotSegment = path.split("/").find((segment) => segment === "." || segment === "..");
  if (dotSegment) throw new InvalidRequestError(`the name "${dotSegment}" cannot be part of a URL`);
  const signal = AbortSignal.timeout(timeoutMs);
  const throwNetworkError = () => {
    const cause = signal.aborted ? `did not answer within ${timeoutMs / 1000} s` : "cannot be reached";
    throw new NetworkError(`the node at ${location.host} ${cause}; check that node, or open another node's dashboard`);
  };
  // An absolute URL, because `fetch` refuses one that inherits a token from the address bar.
  const url = `${location.origin}${location.pathname}api/v1/${path}${encodeQuery(parameters)}`;
  const response = await fetch(url, { method, body, headers, signal }).catch(throwNetworkError);
  const content = await response.blob().catch(throwNetworkError);
  if (response.ok) return { content, headers: response.headers };
  const isFromNode = content.type === "application/json";
  const cause = isFromNode ? JSON.parse(await content.text()).error : `HTTP status ${response.status}`;
  if (response.status >= 500) throw new Error(cause);
  if (response.status === 401 || response.status === 403) throw new AccessError(cause);
  throw cause.includes("have changed since you saw them")
    ? new OutdatedRequestError(cause)
    : new InvalidRequestError(cause);
}

/** @type {<T>(request: ApiRequest, timeoutMs?: number) => Promise<T>} */
export async function requestJson(request, timeoutMs) {
  const { content } = await sendRequest(request, timeoutMs);
  return JSON.parse((await content.text()) || "null", reviveCounter);
}

/** @type {<T>(path: string, parameters?: QueryParameters) => Promise<T>} */
export function fetchJson(path, parameters) {
  return requestJson({ path, parameters });
}

/** @type {(value: unknown) => Blob} */
export function encodeJson(value) {
  return new Blob([JSON.stringify(value)], { type: "application/json" });
}

/** Saves the response under the file name that the node gives it. @type {(request: ApiRequest) => Promise<void>} */
export async function downloadFile(request) {
  const { content, headers } = await sendRequest(request);
  const link = document.createElement("a");
  link.href = URL.createObjectURL(content);
  // The last parameter is the name, percent-encoded unless it is ASCII.
  link.download = decodeURIComponent(headers.get("Content-Disposition")?.match(/([^"']*)"?$/)?.[1] ?? "");
  link.click();
  URL.revokeObjectURL(link.href);
}
