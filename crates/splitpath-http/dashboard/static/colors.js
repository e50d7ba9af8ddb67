// Colors of series.

const PALETTE = [
  "#2f6fde",
  "#19a895",
  "#f0a62b",
  "#8b5cd6",
  "#54b6ec",
  "#e873a8",
  "#79b63f",
  "#24468c",
  "#c9783a",
  "#0e7569",
  "#b9a3ee",
  "#d5c84a",
];
/** These names have the same color everywhere. */
const FIXED_COLORS = new Map([
  ["unclassified-overload", "#dc3d3d"],
  ["unclassified-one-sided", "#566173"],
  ["in", PALETTE[0]],
  ["out", PALETTE[1]],
  ["unknown", "#566173"],
]);
export const REMAINDER_COLOR = "#c3cad6";

/** The labels in the order in which they were first shown. @type {Set<string>} */
const shownLabels = new Set();

/**
 * Returns the color function of a list of names. A label keeps its color on all pages until the next reload.
 * @param {Dimension} dimension
 * @param {string[]} names In descending order of traffic.
 * @returns {(name: string) => string}
 */
export function assignColors(dimension, names) {
  if (dimension === "label") for (const name of names) shownLabels.add(name);
  const ranked = [...(dimension === "label" ? shownLabels : names)].filter((name) => !FIXED_COLORS.has(name));
  return (name) => FIXED_COLORS.get(name) ?? PALETTE[ranked.indexOf(name)] ?? REMAINDER_COLOR;
}
