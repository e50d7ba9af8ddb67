// Cluster health, and what the next report waits for.

import { fetchJson } from "../api.js";
import {
  createBadge,
  createElement,
  createFigures,
  createNotice,
  createSection,
  createTable,
  createTitle,
} from "../dom.js";
import { formatBytes, formatCount, formatPercent, formatSourceQuality, formatTime, getTimeZone } from "../format.js";

/** @type {Intl.DateTimeFormatOptions} */
const WITH_SECONDS = { dateStyle: "medium", timeStyle: "medium" };
/** @type {Record<string, import("../dom.js").Severity>} */
const NODE_SEVERITIES = { up: "good", down: "bad" };

/** @returns {Promise<Child[]>} */
export async function renderCluster() {
  /** @type {ClusterStatus} */
  const status = await fetchJson("status");
  const upCount = status.nodes.filter((node) => node.state !== "down").length;
  const { correction, replication } = status;
  const underReplicatedCount = replication.under_replicated_batch_count + replication.under_replicated_blob_count;
  /** @type {(node: {name: string}) => string} */
  const formatDiskUsage = ({ name }) => {
    const disk = replication.disks[name];
    return disk ? `${formatBytes(disk.log_bytes + disk.blob_bytes)} of ${formatBytes(disk.capacity_bytes)}` : "–";
  };
  const nodes = createTable(status.nodes, [
    { title: "Node", isText: true, render: (node) => node.name },
    { title: "State", isText: true, render: ({ state }) => createBadge(state, NODE_SEVERITIES[state] ?? "warning") },
    { title: "Role", isText: true, render: (node) => node.role },
    { title: "Address", isText: true, render: (node) => node.address },
    { title: "Log and checkpoints", render: formatDiskUsage },
    { title: "Partitions", render: (node) => formatCount(node.partitions) },
  ]);
  const taps = createTable(status.taps, [
    { title: "Tap", isText: true, render: (tap) => tap.name },
    { title: "Watermark", isText: true, render: (tap) => formatTime(tap.watermark, WITH_SECONDS) },
    { title: "Source defects", isText: true, render: (tap) => formatSourceQuality(tap.source_quality) || "none" },
    { title: "Last operator change", isText: true, render: (tap) => tap.last_change ?? "–" },
    { title: "Clock offset", render: (tap) => (tap.clock_offset_ms === null ? "–" : `${tap.clock_offset_ms} ms`) },
    {
      title: "Watermark unchanged for",
      render: ({ unchanged_seconds: seconds }) => (seconds === null ? "–" : `${formatCount(seconds)} s`),
    },
  ]);
  return [
    createTitle("Cluster health", `Updated ${formatTime(Date.now(), WITH_SECONDS)} (${getTimeZone()})`),
    ...status.alarms.map((alarm) => createNotice(alarm, "bad")),
    correction &&
      createNotice(
        `A correction (${correction.reason}) is ${formatPercent(correction.completed_fraction * 100)} complete.`,
        "",
      ),
    createFigures([
      ["Nodes up", `${upCount} of ${status.nodes.length}`, `${status.taps.length} taps are registered`],
      ["Alarms", formatCount(status.alarms.length), status.alarms.length ? "See above" : "Nothing needs attention"],
      ["Fewer than two copies", formatCount(underReplicatedCount), "batches, totals and checkpoints"],
      ["Published until", formatTime(status.published_until), `Processed until ${formatTime(status.processed_until)}`],
    ]),
    createSection("The next report waits for", createElement("p", {}, status.waiting_for)),
    createSection("Taps", taps),
    createSection("Nodes", nodes),
  ];
}
