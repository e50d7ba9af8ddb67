// Formats of numbers.

const PREFIXES = ["", "k", "M", "G", "T", "P", "E", "Z", "Y"];

/** Formats every digit. @type {(count: bigint | number) => string} */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** @type {(count: bigint | number, noun: string) => string} */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;
}

/** Formats every digit and the sign. @type {(change: bigint) => string} */
export function formatChange(change) {
  return `${change > 0 ? "+" : ""}${formatCount(change)}`;
}

/** @type {(value: number, unit: string, digitCount?: number) => string} */
function formatWithPrefix(value, unit, digitCount = 3) {
  // Rounding comes first, because it can carry into the next prefix.
  const rounded = Number(value.toPrecision(digitCount));
  const exponent = Math.min(Math.floor(Math.log10(Math.max(Math.abs(rounded), 1)) / 3), PREFIXES.length - 1);
  return `${Number((rounded / 1000 ** exponent).toPrecision(digitCount))} ${PREFIXES[exponent]}${unit}`;
}

/** @type {(bytes: bigint) => string} */
export function formatBytes(bytes) {
  return formatWithPrefix(Number(bytes), "B");
}

/** @type {(bitsPerSecond: number | null) => string} */
export function formatRate(bitsPerSecond) {
  return bitsPerSecond === null ? "–" : formatWithPrefix(bitsPerSecond, "bit/s");
}

/** For a measured rate that money depends on. @type {(bitsPerSecond: number | null) => string} */
export function formatBillableRate(bitsPerSecond) {
  return bitsPerSecond === null ? "–" : formatWithPrefix(bitsPerSecond, "bit/s", 5);
}

/** For a rate that a user has entered. @type {(bitsPerSecond: number | null) => string} */
export function formatExactRate(bitsPerSecond) {
  return bitsPerSecond === null ? "–" : formatWithPrefix(bitsPerSecond, "bit/s", 15);
}

/** @type {(percent: number | null) => string} */
export function formatPercent(percent) {
  return percent === null ? "–" : `${percent.toFixed(1)}%`;
}

/** @type {(part: bigint, whole: bigint) => number} */
export function computePercent(part, whole) {
  return whole ? (Number(part) * 100) / Number(whole) : 0;
}

/** @type {(part: bigint, whole: bigint) => string} */
export function formatShare(part, whole) {
  return formatPercent(computePercent(part, whole));
}

/** @type {(rows: {bytes: bigint}[]) => bigint} */
export function sumBytes(rows) {
  return rows.reduce((sum, row) => sum + row.bytes, 0n);
}

/** Lists the non-zero counters. @type {(quality: SourceQuality) => string} */
export function formatSourceQuality(quality) {
  const counters = Object.entries(quality).filter(([, count]) => count > 0);
  return counters.map(([name, count]) => `${formatCount(count)} ${name.replaceAll("_", " ")}`).join(", ");
}

/** @type {(change: number) => string} */
export function formatRateChange(change) {
  return `${change > 0 ? "+" : ""}${formatRate(change)}`;
}

/** @type {(percent: number | null, digitCount?: number) => string} */
export function formatPercentChange(percent, digitCount = 2) {
  const digits = { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount };
  return percent === null ? "–" : `${percent.toLocaleString("en-US", { ...digits, signDisplay: "exceptZero" })}%`;
}

/** Groups the digits of a decimal string, which never passes through a float. @type {(amount: string, currency: string) => string} */
export function formatMoney(amount, currency) {
  return `${amount.replace(/\d+/, (units) => formatCount(BigInt(units)))} ${currency}`;
}
