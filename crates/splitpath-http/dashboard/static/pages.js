// The list of pages.

import { loadBill } from "./pages/bill.js";
import { loadBills } from "./pages/bills.js";
import { createBreakdownControls, loadBreakdown } from "./pages/breakdown.js";
import { loadCapacity } from "./pages/capacity.js";
import { createPeriodControls, loadChanges } from "./pages/changes.js";
import { loadCluster } from "./pages/cluster.js";
import { loadContracts } from "./pages/contracts.js";
import { loadDispute } from "./pages/dispute.js";
import { loadHour } from "./pages/hour.js";
import { loadHours } from "./pages/hours.js";
import { loadLinks } from "./pages/links.js";
import { createLiveControls, loadLive } from "./pages/live.js";
import { createSavingsControls, loadSavings } from "./pages/savings.js";
import { loadSettings } from "./pages/settings.js";
import { loadTraffic } from "./pages/traffic.js";
import { createRangeControls } from "./range.js";
import { getRoute } from "./route.js";

/**
 * @typedef {object} Page
 * @property {string} name
 * @property {string} title
 * @property {(parameters: Record<string, string>) => Promise<View>} load
 * @property {string} [parent] The page whose tab this one shares.
 * @property {() => Child[]} [createControls] The controls that it has before its first result.
 * @property {boolean} [needsReports] Whether it fails until the first hour is published.
 * @property {boolean} [showsStatus] Whether it changes with every status.
 * @property {number} [reloadIntervalMs] Set if it changes without a new publication.
 */

/** @type {Page[]} */
export const PAGES = [
  { name: "traffic", title: "Traffic", load: loadTraffic, createControls: createRangeControls },
  {
    name: "breakdown",
    title: "Top servers",
    load: loadBreakdown,
    createControls: createBreakdownControls,
    needsReports: true,
    parent: "traffic",
  },
  { name: "live", title: "Live", load: loadLive, createControls: createLiveControls, reloadIntervalMs: 8000 },
  {
    name: "changes",
    title: "What changed",
    load: loadChanges,
    createControls: createPeriodControls,
    needsReports: true,
  },
  { name: "links", title: "Links", load: loadLinks, createControls: createRangeControls },
  { name: "capacity", title: "Capacity", load: loadCapacity },
  { name: "bills", title: "Bills", load: loadBills },
  { name: "bill", title: "Bill", load: loadBill, parent: "bills" },
  { name: "contracts", title: "Contracts", load: loadContracts, parent: "bills" },
  { name: "savings", title: "Savings", load: loadSavings, createControls: createSavingsControls },
  { name: "dispute", title: "Disputes", load: loadDispute },
  { name: "hours", title: "Hourly reports", load: loadHours, createControls: createRangeControls },
  { name: "hour", title: "Hourly report", load: loadHour, parent: "hours" },
  { name: "cluster", title: "Cluster health", load: loadCluster, showsStatus: true },
  { name: "settings", title: "Settings", load: loadSettings },
];

/** @returns {Page} */
export function findPage() {
  return PAGES.find(({ name }) => name === getRoute().page) ?? PAGES[0];
}
