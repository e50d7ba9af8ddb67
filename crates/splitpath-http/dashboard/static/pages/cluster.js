// Cluster health, and what the next report waits for.

import { createBadge, createCaption, createFigures, createNotice, createSection, createTable } from "../dom.js";
import { formatBytes, formatCount, formatPercent, formatQuantity, formatSourceQuality } from "../format.js";
import { health, waitForFirstStatus } from "../health.js";
import { createTimeZoneSelect } from "../range.js";
import { formatTime, getTimeZone, localizeTimes, WITH_SECONDS } from "../time.js";

/** @type {Record<string, Severity>} */
const NODE_SEVERITIES = { up: "good", down: "bad" };

/** @type {(seconds: number | null) => string} */
function formatSeconds(seconds) {
  return seconds === null ? "–" : `${formatCount(seconds)} s`;
}

/** The alarm for an unreachable node precedes the change of its state. @type {(status: ClusterStatus) => ClusterStatus["nodes"]} */
function listNodes({ nodes, conditions }) {
  const downNames = conditions.filter(({ kind }) => kind === "node_down").map(({ node }) => node);
  return nodes.map((node) => (downNames.includes(node.name) ? { ...node, state: "down" } : node));
}

/** @type {(status: ClusterStatus) => Child} */
function createNodeTable(status) {
  /** @type {(node: {name: string}) => string} */
  const formatDiskUsage = ({ name }) => {
    const disk = status.replication.disks[name];
    return disk ? `${formatBytes(disk.log_bytes + disk.blob_bytes)} of ${formatBytes(disk.capacity_bytes)}` : "–";
  };
  return createTable(listNodes(status), [
    { title: "Node", isText: true, render: (node) => node.name },
    { title: "State", isText: true, render: ({ state }) => createBadge(state, NODE_SEVERITIES[state] ?? "warning") },
    { title: "Role", isText: true, render: (node) => node.role },
    { title: "Zone", isText: true, render: (node) => node.zone ?? "–" },
    { title: "Address", isText: true, render: (node) => node.address },
    { title: "Log and checkpoints", render: formatDiskUsage },
    { title: "Partitions", render: (node) => formatCount(node.partitions) },
  ]);
}

/** @type {(taps: TapStatus[]) => Child} */
function createTapTable(taps) {
  return createTable(taps, [
    { title: "Tap", isText: true, render: (tap) => tap.name },
    { title: "Watermark", isText: true, render: (tap) => formatTime(tap.watermark, WITH_SECONDS) },
    { title: "Unchanged for", render: (tap) => formatSeconds(tap.unchanged_seconds) },
    { title: "Extra delay", render: (tap) => formatSeconds(tap.extra_delay_seconds || null) },
    { title: "Standbys", render: (tap) => formatCount(tap.standby_count) },
    { title: "Source defects", isText: true, render: (tap) => formatSourceQuality(tap.source_quality) || "none" },
    { title: "Last operator change", isText: true, render: (tap) => localizeTimes(tap.last_change ?? "–") },
    { title: "Clock offset", render: (tap) => (tap.clock_offset_ms === null ? "–" : `${tap.clock_offset_ms} ms`) },
  ]);
}

/** @type {(taps: TapStatus[]) => Child} */
function createExporterSection(taps) {
  const exporters = taps.flatMap((tap) => tap.exporters.map((exporter) => ({ tap: tap.name, ...exporter })));
  const interfaces = exporters.flatMap(({ exporter, counted_from, interfaces }) =>
    interfaces.map((row) => ({ exporter, counted_from, ...row })),
  );
  const exporterTable = createTable(exporters, [
    { title: "Exporter", isText: true, render: (row) => row.exporter },
    { title: "Tap", isText: true, render: (row) => row.tap },
    { title: "Volume", render: (row) => formatBytes(row.bytes) },
    { title: "Counted from", render: (row) => formatTime(row.counted_from) },
    { title: "Quiet for", render: (row) => formatSeconds(row.quiet_seconds) },
  ]);
  const interfaceTable = createTable(interfaces, [
    { title: "Interface", isText: true, render: (row) => `${row.exporter}/${row.interface}` },
    { title: "Name", isText: true, render: (row) => row.name ?? "–" },
    { title: "Link", isText: true, render: (row) => row.link ?? "not mapped" },
    { title: "In", render: (row) => formatBytes(row.in_bytes) },
    { title: "Out", render: (row) => formatBytes(row.out_bytes) },
    { title: "Counted from", render: (row) => formatTime(row.counted_from) },
  ]);
  return exporters.length > 0 && createSection("Exporters", exporterTable, interfaces.length > 0 && interfaceTable);
}

/** @type {(status: ClusterStatus) => Child[]} */
function createStatusSections(status) {
  const { correction, replication, nodes, taps, alarms } = status;
  const upCount = listNodes(status).filter((node) => node.state !== "down").length;
  const underReplicatedCount = replication.under_replicated_batch_count + replication.under_replicated_blob_count;
  return [
    correction &&
      createNotice(
        `A correction (${correction.reason}) is ${formatPercent(correction.completed_fraction * 100)} complete.`,
        "",
      ),
    createFigures([
      ["Nodes up", `${upCount} of ${nodes.length}`, formatQuantity(taps.length, "registered tap")],
      ["Alarms", formatCount(alarms.length), alarms.length ? "See above" : "Nothing needs attention"],
      ["Fewer than two copies", formatCount(underReplicatedCount), "batches, totals and checkpoints"],
      ["Published until", formatTime(status.published_until), `Processed until ${formatTime(status.processed_until)}`],
    ]),
    createSection("The next report waits for", localizeTimes(status.waiting_for)),
    createSection("Taps", createTapTable(taps)),
    createExporterSection(taps),
    createSection("Nodes", createNodeTable(status)),
  ];
}

/** @returns {Promise<View>} */
export async function loadCluster() {
  await waitForFirstStatus();
  const { status, receivedAtMs, error } = health;
  return {
    title: "Cluster health",
    subtitle: status ? `Updated ${formatTime(receivedAtMs, WITH_SECONDS)} (${getTimeZone()})` : "",
    createControls: () => [createTimeZoneSelect()],
    content:
      status && !error
        ? createStatusSections(status)
        : [createCaption("The cluster's state is unknown. This page keeps trying.")],
  };
}
