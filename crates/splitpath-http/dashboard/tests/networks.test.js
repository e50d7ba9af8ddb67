// Traffic by network, evidence and reverse link, and the ranking of savings.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import { checkPageWidths, clickLink, cluster, downloadExport, openPage, page, readColumn } from "./browser.js";

// The larger network has 80 Mbit/s in one interval, and the smaller one 40. Only the first flow is split.
before(async () => {
  cluster.startNodes(["peer", "transit"]);
  const table = "prefix,as,name\n192.0.2.0/24,64500,<b>Large</b>\n198.51.100.0/24,64501,Small\n";
  writeFileSync(join(cluster.directory, "table.csv"), table);
  cluster.runCommand("networks", "import", "table.csv");
  const times = "2027-01-04T11:07:00Z,".repeat(2);
  cluster.sendRecords("peer", "requests.csv", [`${times}10.0.0.1,192.0.2.1,50000,443,out,100`]);
  cluster.sendRecords("transit", "replies.csv", [
    `${times}192.0.2.1,10.0.0.1,443,50000,in,3000000000`,
    `${times}198.51.100.1,10.0.0.1,443,50000,in,1500000000`,
  ]);
  await cluster.waitForVersionCount(1);
});

test("a network leads to its links, and a pair of links to its directions", async () => {
  await openPage("traffic?group_by=remote-as");
  assert.deepEqual(await readColumn("Totals", "Remote network"), ["AS64500 <b>Large</b>", "AS64501 Small"]);
  await clickLink("AS64500 <b>Large</b>");
  assert.deepEqual(await readColumn("Totals", "Link"), ["transit", "peer"]);
  assert.deepEqual(await readColumn("Totals", "Bytes"), ["3,000,000,000", "100"]);
  await openPage("traffic?group_by=reverse-link");
  const pairs = ["transit, other half on peer", "transit, not split", "peer, other half on transit"];
  assert.deepEqual(await readColumn("Totals", "Reverse link"), pairs);
  await clickLink(pairs[0]);
  assert.deepEqual(await readColumn("Totals", "Direction"), ["in"]);
  await openPage("traffic?group_by=evidence");
  assert.deepEqual(await readColumn("Totals", "Evidence"), ["port", "none"]);
});

test("savings rank the networks of a link with a contract", async () => {
  await openPage("savings?month=2027-01");
  await page.getByText("No link or group has prices yet.").waitFor();
  cluster.runCommand("contracts", "set", "transit", "--from=2027-01-01", "--currency=USD", "--price=2");
  await openPage("savings?month=2027-01&offload_percent=50");
  assert.deepEqual(await readColumn("Networks", "Network"), ["AS64500 <b>Large</b>", "AS64501 Small"]);
  assert.deepEqual(await readColumn("Networks", "Saved"), ["80.00 USD", "40.00 USD"]);
  assert.match((await downloadExport("Export CSV")).text, /64501,Small,1500000000,120000000,100000000,40.00,true/);
  await checkPageWidths(["savings?month=2027-01", "traffic?group_by=remote-as"]);
});
