// The comparison with interface counters, on the page of the links.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { checkPageWidths, cluster, getRegion, openPage, readColumn } from "./browser.js";
import { FIRST_HOUR, HTML_TAP } from "./cluster.js";

const START_SECONDS = Date.parse(FIRST_HOUR) / 1000;

test("the page of the links shows which hours disagree with the interface counters", async () => {
  cluster.startNodes([HTML_TAP]);
  const record = `${START_SECONDS},${START_SECONDS + 3600},192.0.2.1,10.0.0.1,443,50000,in,8400000`;
  cluster.sendRecords(HTML_TAP, "flows.csv", [record]);
  await cluster.waitForVersionCount(1);
  await openPage("links");
  assert.match(await getRegion("Interface counters").innerText(), /No link of this selection was checked/);

  const rows = Array.from({ length: 13 }, (_, index) => `${START_SECONDS + 300 * index},${1_000_000 * index},0\n`);
  writeFileSync(join(cluster.directory, "counters.csv"), `time,ifHCInOctets,ifHCOutOctets\n${rows.join("")}`);
  cluster.runCommand("counters", "import", "--link", HTML_TAP, "counters.csv");
  await openPage(`links?link=${encodeURIComponent(HTML_TAP)}`);
  await getRegion("Interface counters").getByText("12 partial intervals").waitFor();
  assert.deepEqual(await readColumn("Interface counters", "Link"), [`${HTML_TAP}, in`, `${HTML_TAP}, out`]);
  assert.deepEqual(await readColumn("Interface counters", "Difference"), ["-30.00%", "0.00%"]);
  await checkPageWidths(["links"]);
});
