// Says what a result covers, and what it lacks.

import { createCaption, createLink, createNotice, createSection, createTable } from "./dom.js";
import { formatCount, formatQuantity, formatSourceQuality } from "./format.js";
import { buildChangedUrl, buildPageUrl, getRoute, NO_PERIOD } from "./route.js";
import { formatTime, formatTimeRange } from "./time.js";

const LISTED_CORRECTION_COUNT = 10;
const LISTED_GAP_COUNT = 50;
const LISTED_LINK_COUNT = 5;

/** @type {(range: Coverage) => string} */
export function formatPeriod(range) {
  return `${formatTimeRange(range)} (${range.time_zone})`;
}

/** @type {(report: {is_estimate: boolean, notes: string[]}) => Child[]} */
export function createReportNotices({ is_estimate, notes }) {
  return [
    is_estimate &&
      createNotice("Estimate: some bytes are not exact, for example because their source samples.", "warning"),
    notes.map((note) => createNotice(note, "")),
  ];
}

/** @type {(gaps: Coverage["gaps"]) => string} */
export function formatGapLinks(gaps) {
  const links = [...new Set(gaps.map((gap) => gap.link))];
  const omittedCount = links.length - LISTED_LINK_COUNT;
  return links.slice(0, LISTED_LINK_COUNT).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

/** @type {(range: Coverage) => Child} */
export function createGapNotice({ gaps, unmeasured_sample_count, partial_sample_count, measured_sample_count }) {
  return (
    gaps.length > 0 &&
    createNotice(
      `Incomplete: ${formatQuantity(unmeasured_sample_count, "sample")} unmeasured, ${formatCount(partial_sample_count)} partial and ${formatCount(measured_sample_count)} measured, over all selected links. Data of ${formatGapLinks(gaps)} is missing, which is not zero traffic.`,
      "warning",
    )
  );
}

/** @type {(range: Coverage, selection?: Record<string, string>) => Child[]} */
export function createRangeNotices(range, { as_of, links_version } = getRoute().parameters) {
  // Only a cluster that has published nothing has no versions in its default range, and the frame explains that.
  const hasPeriod = [...Object.keys(NO_PERIOD), "period", "start", "history_start"].some(
    (name) => getRoute().parameters[name],
  );
  if (!hasPeriod && !as_of && range.versions.length === 0) return [];
  const { unpublished_hours: unpublished } = range;
  const quality = formatSourceQuality(range.source_quality);
  const latestLink = createLink("Show the latest", buildChangedUrl({ as_of: null, links_version: null }));
  return [
    Boolean(as_of ?? links_version) &&
      createNotice(
        `This view is fixed to publication ${range.as_of} and version ${range.links_version} of the links.`,
        "",
        latestLink,
      ),
    unpublished.length > 0 &&
      createNotice(
        `Incomplete: ${formatQuantity(unpublished.length, "hour")} from ${formatTime(unpublished[0])} on not yet published.`,
        "warning",
        createLink("What the next report waits for", buildPageUrl("cluster")),
      ),
    createGapNotice(range),
    createReportNotices(range),
    quality !== "" && createNotice(`The sources reported ${quality}.`, "warning"),
  ];
}

/** @type {(range: Coverage) => Child} */
export function createGapSection({ gaps }) {
  const table = createTable(gaps.slice(0, LISTED_GAP_COUNT), [
    { title: "Link", isText: true, render: (gap) => gap.link },
    { title: "Period", isText: true, render: formatTimeRange },
    { title: "Coverage", isText: true, render: (gap) => gap.coverage },
  ]);
  const truncation =
    gaps.length > LISTED_GAP_COUNT && ` These are the first ${LISTED_GAP_COUNT}; the Excel export has more.`;
  const caption = createCaption(
    "Unmeasured: the link has no records. Partial: some of its input was lost or rejected.",
    truncation,
  );
  return gaps.length > 0 && createSection("Missing data", table, caption);
}

/** @type {(range: Coverage) => Child[]} */
export function createRangeFooter(range) {
  const corrected = range.versions.filter(({ version }) => version > 1);
  const omittedCount = corrected.length - LISTED_CORRECTION_COUNT;
  const parts = [
    `${formatQuantity(range.versions.length - corrected.length, "hour")} at version 1`,
    ...corrected
      .slice(0, LISTED_CORRECTION_COUNT)
      .map(({ hour, version }) => `${formatTime(hour)} at version ${version}`),
    omittedCount > 0 && formatQuantity(omittedCount, "more corrected hour"),
    range.empty_hour_count > 0 && `${formatQuantity(range.empty_hour_count, "hour")} without records`,
  ];
  const unpublishedOption =
    range.unpublished_hours.length > 0 ? ` --unpublished-from ${range.unpublished_hours[0]}` : "";
  const last = range.versions.at(-1);
  return [
    createGapSection(range),
    createCaption(
      `This range is ${range.is_complete ? "complete" : "incomplete"}. Versions used: ${parts.filter(Boolean).join("; ")}. `,
      last && `The last hour's digest is ${last.digest}; the Excel export has all. `,
      `Reproduce it with --as-of ${range.as_of} --links-version ${range.links_version}${unpublishedOption}.`,
    ),
  ];
}
