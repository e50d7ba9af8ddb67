// The list of pages.

import { loadBill } from "./pages/bill.js";
import { loadBills } from "./pages/bills.js";
import { loadBreakdown } from "./pages/breakdown.js";
import { loadCapacity } from "./pages/capacity.js";
import { loadChanges } from "./pages/changes.js";
import { loadCluster } from "./pages/cluster.js";
import { loadContracts } from "./pages/contracts.js";
import { loadDispute } from "./pages/dispute.js";
import { loadHour } from "./pages/hour.js";
import { loadHours } from "./pages/hours.js";
import { loadLinks } from "./pages/links.js";
import { loadSettings } from "./pages/settings.js";
import { loadTraffic } from "./pages/traffic.js";
import { getRoute } from "./route.js";

/**
 * @typedef {object} Page
 * @property {string} name
 * @property {string} title
 * @property {(parameters: Record<string, string>) => Promise<View>} load
 * @property {string} [parent] The page whose tab this one shares.
 * @property {boolean} [hasRange] Whether it has the range controls, even before its first result.
 * @property {boolean} [showsStatus] Whether it changes with every status.
 */

/** @type {Page[]} */
export const PAGES = [
  { name: "traffic", title: "Traffic", load: loadTraffic, hasRange: true },
  { name: "breakdown", title: "Top servers", load: loadBreakdown, parent: "traffic" },
  { name: "changes", title: "What changed", load: loadChanges, hasRange: true },
  { name: "links", title: "Links", load: loadLinks, hasRange: true },
  { name: "capacity", title: "Capacity", load: loadCapacity },
  { name: "bills", title: "Bills", load: loadBills },
  { name: "bill", title: "Bill", load: loadBill, parent: "bills" },
  { name: "contracts", title: "Contracts", load: loadContracts, parent: "bills" },
  { name: "dispute", title: "Disputes", load: loadDispute },
  { name: "hours", title: "Hourly reports", load: loadHours, hasRange: true },
  { name: "hour", title: "Hourly report", load: loadHour, parent: "hours" },
  { name: "cluster", title: "Cluster health", load: loadCluster, showsStatus: true },
  { name: "settings", title: "Settings", load: loadSettings },
];

/** @returns {Page} */
export function findPage() {
  return PAGES.find(({ name }) => name === getRoute().page) ?? PAGES[0];
}
