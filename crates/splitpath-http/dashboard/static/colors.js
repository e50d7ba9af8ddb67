// Colors of series.

/** The labels of the built-in rules, whose colors are also the palette of all other names. */
const LABEL_COLORS = new Map([
  ["video-streaming", "#2f6fde"],
  ["conferencing", "#19a895"],
  ["web", "#f0a62b"],
  ["social-media", "#8b5cd6"],
  ["software-update", "#54b6ec"],
  ["gaming", "#e873a8"],
  ["cloud-storage", "#79b63f"],
  ["file-sharing", "#3a5596"],
  ["tunnel", "#c9783a"],
  ["messaging", "#0e7569"],
  ["audio-streaming", "#d5c84a"],
  ["email", "#b9a3ee"],
  ["remote-access", "#9c4f72"],
  ["dns", "#8fd6c8"],
  ["other", "#a39585"],
]);
const PALETTE = [...LABEL_COLORS.values(), "#b5179e", "#5c4b1e", "#00b4c5", "#ff6b35", "#4d7c0f"];
/** @type {Partial<Record<Dimension, Map<string, string>>>} */
const FIXED_COLORS = {
  label: new Map([...LABEL_COLORS, ["unclassified-overload", "#dc3d3d"], ["unclassified-one-sided", "#6b778c"]]),
  direction: new Map([
    ["in", PALETTE[0]],
    ["out", PALETTE[1]],
    ["unknown", "#6b778c"],
  ]),
};
export const REMAINDER_COLOR = "#b0b9c8";
export const THRESHOLD_COLOR = "#8b5cd6";
export const CAPACITY_COLOR = "#dc3d3d";

/**
 * Returns the color function of a list of names. The largest names each get a color: their fixed one, or an unused one.
 * @param {Dimension} dimension
 * @param {string[]} names In descending order of traffic.
 * @returns {(name: string) => string}
 */
export function assignColors(dimension, names) {
  const fixedColors = FIXED_COLORS[dimension] ?? new Map();
  const largestNames = names.slice(0, PALETTE.length);
  const unusedColors = PALETTE.filter((color) => !largestNames.some((name) => fixedColors.get(name) === color));
  const otherNames = largestNames.filter((name) => !fixedColors.has(name));
  const takenColors = unusedColors.slice(0, otherNames.length);
  return (name) => {
    const fixedColor = fixedColors.get(name);
    if (!fixedColor) return takenColors[otherNames.indexOf(name)] ?? REMAINDER_COLOR;
    return takenColors.includes(fixedColor) ? REMAINDER_COLOR : fixedColor;
  };
}
