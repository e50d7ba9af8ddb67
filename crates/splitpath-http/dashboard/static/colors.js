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

/**
 * Returns the color function of a list of names.
 * @param {string[]} names In descending order of traffic.
 * @returns {(name: string) => string}
 */
export function assignColors(names) {
  const ranked = names.filter((name) => !FIXED_COLORS.has(name));
  const colors = new Map([
    ...PALETTE.map((color, rank) => /** @type {const} */ ([ranked[rank], color])),
    ...FIXED_COLORS,
  ]);
  return (name) => colors.get(name) ?? REMAINDER_COLOR;
}
