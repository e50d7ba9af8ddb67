// The live page, with links that are fed by files of the present. The tests run in order.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  checkPageWidths,
  clickLink,
  cluster,
  downloadExport,
  getRegion,
  openPage,
  page,
  readColumn,
} from "./browser.js";
import { HTML_LABEL, HTML_TAP } from "./cluster.js";

const MINUTE_MS = 60_000;
const startMs = Math.floor(Date.now() / MINUTE_MS) * MINUTE_MS - 12 * MINUTE_MS;
const until = new Date(startMs + 11 * MINUTE_MS).toISOString();
const idleLinks = Array.from({ length: 98 }, (_, index) => `idle-${index}`);

/** Returns a connection of 11 minutes with `megabitRate` inbound, and a tenth of it outbound. @type {(megabitRate: number) => string[]} */
function buildRows(megabitRate) {
  const [times, bytes] = [`${startMs},${startMs + 11 * MINUTE_MS}`, megabitRate * 125_000 * 660];
  return [
    `${times},192.0.2.1,10.0.0.${megabitRate},443,50000,in,${bytes}`,
    `${times},10.0.0.${megabitRate},192.0.2.1,50000,443,out,${bytes / 10}`,
  ];
}

before(() => {
  cluster.startNodes(["clients", HTML_TAP, ...idleLinks]);
  cluster.runCommand("links", "set-capacity", "100M", "clients", HTML_TAP);
  cluster.runCommand("links", "set-group", "peer", "clients", HTML_TAP);
  cluster.sendRecords("clients", "clients.csv", buildRows(40), until);
});

test("a link's rate and utilisation wait for no other tap, and an unknown rate is not zero", async () => {
  await openPage("live?order=rate");
  await page.getByText("Provisional", { exact: true }).waitFor();
  assert.deepEqual(await readColumn("Links", "Inbound"), ["40 Mbit/s", ...Array(99).fill("–")]);
  assert.deepEqual((await readColumn("Links", "State")).slice(0, 2), ["Files", "Tap stopped"]);
  assert.equal((await readColumn("Links", "Utilisation"))[0], "40.0% of 100 Mbit/s");
  assert.equal((await readColumn("Links", "Labels"))[0], "pending 100.0%");
  assert.match(await getRegion("Outbound").innerText(), /4 Mbit\/s\s+99 links without a known rate/);
  assert.match((await downloadExport("Export CSV")).text, /is_provisional.*\n.*,clients,in,/);
});

test("an open page shows new traffic, with a full link first", async () => {
  await openPage("live?link=peer");
  cluster.sendRecords(HTML_TAP, "servers.csv", buildRows(95), until);
  await getRegion("Highest utilisation").getByText("95.0%").waitFor();
  assert.deepEqual(await readColumn("Links", "Link"), [HTML_TAP, "clients"]);
  assert.match(await getRegion("Need attention").innerText(), /1 of 2/);
  await clickLink(HTML_TAP);
  await page.getByText("Capacity 100 Mbit/s").waitFor();
  assert.deepEqual(await readColumn("Links", "Link"), [HTML_TAP]);
});

test("a silent link comes before all others", async () => {
  const pattern = /traffic\/provisional/;
  await page.route(pattern, async (route) => {
    const json = await (await route.fetch()).json();
    json.links.at(-1).state = "silent";
    await route.fulfill({ json });
  });
  await openPage("live");
  assert.equal((await readColumn("Links", "State"))[0], "Silent");
  await page.unrouteAll({ behavior: "wait" });
});

test("labels replace pending bytes once the join has passed them", async () => {
  const closingTime = new Date(startMs + 3 * 60 * MINUTE_MS).toISOString();
  await openPage("live?link=peer");
  for (const link of ["clients", HTML_TAP, ...idleLinks])
    cluster.runCommand("tap", "--name", link, `--until=${closingTime}`, "--allow-future");
  await getRegion("Links").getByText(`${HTML_LABEL} 100.0%`).first().waitFor();
  await getRegion("Labels").getByText(HTML_LABEL).waitFor();
});

test("the page fits a phone with 100 links", async () => {
  await checkPageWidths(["live", "live?last=6h&link=clients&time_zone=Asia/Kolkata"]);
});
