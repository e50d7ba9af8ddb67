// An hour's versions, and the differences between two of them.

import { createLink, createSection, createTable } from "../dom.js";
import { formatChange, formatCount } from "../format.js";
import { buildChangedUrl } from "../route.js";
import { formatTime } from "../time.js";
import { createElement } from "../vendor/preact.js";

const SHORT_DIGEST_LENGTH = 16;

/** @type {(digests: string[]) => Child} */
function renderDigests(digests) {
  const text = digests.map((digest) => digest.slice(0, SHORT_DIGEST_LENGTH)).join(" ");
  return createElement("code", { title: digests.join(" ") }, text);
}

/** @type {(versions: VersionInfo[], shownVersion: number) => Child} */
export function createVersionSection(versions, shownVersion) {
  /** @type {(info: VersionInfo) => Child} */
  const renderComparison = ({ version }) => {
    const pair = { old_version: Math.min(version, shownVersion), version: Math.max(version, shownVersion) };
    return version !== shownVersion && createLink("Compare", buildChangedUrl(pair));
  };
  const table = createTable(
    versions,
    [
      {
        title: "Version",
        isText: true,
        render: ({ version }) => createLink(`Version ${version}`, buildChangedUrl({ version, old_version: null })),
      },
      { title: "Reason", isProse: true, render: (info) => info.reason },
      { title: "Published", isText: true, render: (info) => formatTime(info.published_at) },
      { title: "Rules", isText: true, render: (info) => renderDigests(info.rules_digests) },
      { title: "Digest", isText: true, render: (info) => renderDigests([info.digest]) },
      { title: "", render: renderComparison },
    ],
    { selected: versions.find(({ version }) => version === shownVersion) },
  );
  return createSection("Version history", table);
}

/** @type {(diff: HourDiff) => Child} */
export function createDiffSection(diff) {
  /** @type {(title: string, changes: Change[]) => Child} */
  const createChangeTable = (title, changes) =>
    changes.length > 0 &&
    createTable(changes, [
      { title, isText: true, render: (row) => row.name },
      { title: "Change in bytes", render: ({ change }) => createElement("strong", {}, formatChange(change.bytes)) },
      { title: `Bytes in version ${diff.old_version}`, render: (row) => formatCount(row.old.bytes) },
      { title: `Bytes in version ${diff.new_version}`, render: (row) => formatCount(row.new.bytes) },
      { title: "Change in flows", render: ({ change }) => formatChange(change.flows) },
    ]);
  return createSection(
    `Changes from version ${diff.old_version} to version ${diff.new_version}`,
    createChangeTable("Total", [diff.total]),
    createChangeTable("Link", diff.links),
    createChangeTable("Label", diff.labels),
    createChangeTable("Application", diff.applications),
  );
}
