// From the traffic page to the servers behind `other`.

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

// Port 8000 has 20 clients, and port 9000 has 19.
before(async () => {
  cluster.startNodes(["clients"]);
  const times = "2027-01-04T11:07:00Z,".repeat(2);
  const rows = Array.from({ length: 39 }, (_, index) => {
    const [server, port] = index < 20 ? ["192.0.2.1", 8000] : ["198.51.100.1", 9000];
    return [
      `${times}10.0.0.${index},${server},50000,${port},out,100`,
      `${times}${server},10.0.0.${index},${port},50000,in,900`,
    ];
  });
  cluster.sendRecords("clients", "flows.csv", rows.flat());
  await cluster.waitForVersionCount(1);
});

test("the row of other leads to its servers with 20 clients, and to their rules", async () => {
  await openPage("traffic?time_zone=Asia/Kolkata");
  await clickLink("top servers");
  assert.deepEqual(await readColumn("Prefixes", "Name"), ["192.0.2.0/24"]);
  assert.deepEqual(await readColumn("Ports", "Name"), ["tcp/8000"]);
  await getRegion("Ports").getByText("Show").click();
  assert.match(await getRegion("Ports").locator("pre").innerText(), /server_port = \[8000\]/);
  assert.match((await downloadExport("Export CSV")).text, /port,tcp\/8000,20000,/);
  assert.match((await downloadExport("Export Excel")).fileName, /^breakdown_other_.*\.xlsx$/);
  await page.getByLabel("Length").selectOption("5");
  await getRegion("Ports").getByText("None can be listed.").waitFor();
});

test("top servers say which parts of the selection they cannot keep", async () => {
  await openPage("traffic?day=2027-01-04&link=clients&as_of=1");
  await clickLink("top servers");
  await page.getByText("not only link clients").waitFor();
  await page.getByText("not the selected 4 Jan 2027, 00:00 to 5 Jan 2027, 00:00").waitFor();
  await page.getByText("not those of publication 1").waitFor();
});

test("the page fits a phone and a laptop", () => checkPageWidths(["breakdown"]));
