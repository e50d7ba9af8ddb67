// The top server domains, prefixes and ports of one label.

import { fetchJson } from "../api.js";
import { isUnclassified } from "../columns.js";
import { createParameterInput, createParameterSelect } from "../controls.js";
import { createRangeNotices, formatPeriod } from "../coverage.js";
import { createCaption, createFigures, createNotice, createSection, createTable } from "../dom.js";
import { formatBytes, formatCount, formatShare } from "../format.js";
import { getRoute } from "../route.js";
import { formatInputTime, formatTimeRange } from "../time.js";
import { createElement } from "../vendor/preact.js";

/** @type {(title: string, entries: BreakdownEntry[], totalBytes: bigint) => Child} */
function createEntrySection(title, entries, totalBytes) {
  if (entries.length === 0) return createSection(title, createCaption("None can be listed."));
  return createSection(
    title,
    createTable(entries, [
      { title: "Name", isText: true, render: (entry) => entry.name },
      { title: "Volume", render: (entry) => formatBytes(entry.bytes) },
      { title: "Share", render: (entry) => formatShare(entry.bytes, totalBytes) },
      {
        title: "Rule",
        isProse: true,
        render: ({ rule }) =>
          rule && createElement("details", {}, createElement("summary", {}, "Show"), createElement("pre", {}, rule)),
      },
    ]),
  );
}

/** Adds to a local time, or to one with an offset. @type {(time: string, minuteCount: number) => string} */
function addMinutes(time, minuteCount) {
  const sum = new Date(Date.parse(`${time.slice(0, 16)}Z`) + minuteCount * 60_000);
  return sum.toISOString().slice(0, 16) + time.slice(16);
}

/** Says what of the linking page's selection `range` does not keep. @type {(range: Coverage, selection: Record<string, string>) => Child[]} */
function createSelectionNotices(range, { from, to, link, direction, as_of }) {
  const filters = [link && `link ${link}`, direction && `direction ${direction}`].filter(Boolean).join(" and ");
  const isSameRange = Date.parse(from) === Date.parse(range.from) && Date.parse(to) === Date.parse(range.to);
  return [
    from &&
      to &&
      !isSameRange &&
      createNotice(
        `Top servers cover at most one hour: ${formatTimeRange(range)}, not the selected ${formatTimeRange({ from, to })}.`,
        "warning",
      ),
    as_of && createNotice(`Top servers use the latest versions, not those of publication ${as_of}.`, "warning"),
    filters && createNotice(`Top servers cover all links and directions, not only ${filters}.`, "warning"),
  ];
}

/** `range` is the one that is shown, if any. @type {(range?: TimeRange) => Child[]} */
export function createBreakdownControls(range) {
  const { start, label = "other", application = "" } = getRoute().parameters;
  return [
    createParameterInput("From", "start", "datetime-local", formatInputTime(start ?? range?.from ?? "")),
    start &&
      createParameterSelect("Length", "minutes", [
        ["60", "1 hour"],
        ["5", "5 minutes"],
      ]),
    createParameterInput("Label", "label", "text", label),
    createParameterInput("Application", "application", "text", application),
  ];
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadBreakdown({ label = "other", application, start, minutes = "60", time_zone, ...selection }) {
  const parameters = {
    label,
    application,
    time_zone,
    from: start,
    to: start && addMinutes(start, Number(minutes)),
  };
  /** @type {Breakdown} */
  const { report_bytes, servers, range } = await fetchJson("breakdown", parameters);
  const method = servers.is_sampled ? "estimated from a sample of" : "counted from all";
  return {
    title: `Top servers of ${application || label}`,
    subtitle: formatPeriod(range),
    exports: { Export: { path: "breakdown", parameters: { ...parameters, from: range.from, to: range.to } } },
    createControls: () => createBreakdownControls(range),
    content: [
      createSelectionNotices(range, selection),
      createRangeNotices(range, {}),
      createFigures([
        ["In the reports", formatBytes(report_bytes), "exact"],
        ["Examined", formatBytes(servers.examined_bytes), `${method} ${formatCount(servers.key_count)} flow keys`],
        ["Not examined", formatBytes(servers.unexamined_bytes), "long flows of any label"],
      ]),
      createEntrySection("Domains", servers.domains, servers.examined_bytes),
      createEntrySection("Prefixes", servers.prefixes, servers.examined_bytes),
      createEntrySection("Ports", servers.ports, servers.examined_bytes),
      createCaption(
        "An entry needs 20 distinct clients. A domain or prefix also needs directions that rule out a subscriber. ",
        isUnclassified(label)
          ? "No rule applies to these bytes, because their flows were not classified."
          : "Choose a rule's label, and paste it above more general rules.",
      ),
    ],
  };
}
