// The links and groups that a page can select, and the rules for their directions.

/** @import {SelectOptions} from "./controls.js" */
import { fetchJson } from "./api.js";
import { listOptions } from "./controls.js";

/** @type {SelectOptions} */
export const DIRECTION_RULES = [
  ["max", "Higher direction"],
  ["max-per-interval", "Higher in each interval"],
  ["sum", "In plus out"],
  ["in", "In only"],
  ["out", "Out only"],
];

/** @type {SelectOptions} */
export const MISSING_RULES = [
  ["exclude", "Are no samples"],
  ["zero", "Count as zero"],
];

/** @returns {Promise<{settings: LinkSettings, status: ClusterStatus, links: string[], options: SelectOptions}>} */
export async function fetchLinks() {
  /** @type {[LinkSettings, ClusterStatus]} */
  const [settings, status] = await Promise.all([fetchJson("links"), fetchJson("status")]);
  const links = status.taps.map((tap) => tap.name);
  const options = listOptions([...Object.keys(settings.groups), ...links]);
  const ended = settings.history.filter(({ kind, name }) => kind === "group" && !Object.hasOwn(settings.groups, name));
  for (const name of new Set(ended.map((row) => row.name))) options.push([name, `${name} (not current)`]);
  return { settings, status, links, options };
}
