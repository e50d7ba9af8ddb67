// An open page follows the cluster, through publications and failures. The tests run in order.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { browser, clickButton, cluster, getRegion, openPage, page } from "./browser.js";
import { TIMEOUT_MS, TOTAL_BYTES } from "./cluster.js";

before(async () => {
  cluster.startNodes();
  await cluster.publishHours();
});

/** @type {(nodeNumbers: number[], run: () => Promise<void>) => Promise<void>} */
async function runWhilePaused(nodeNumbers, run) {
  for (const nodeNumber of nodeNumbers) cluster.signalNode(nodeNumber, "SIGSTOP");
  try {
    await run();
  } finally {
    for (const nodeNumber of nodeNumbers) cluster.signalNode(nodeNumber, "SIGCONT");
  }
}

test("an open page shows a correction", async () => {
  await openPage("traffic");
  cluster.sendRecords("clients", "more.csv", [`${"2027-01-04T10:50:00Z,".repeat(2)}10.0.0.9,192.0.2.1,1,2,out,7`]);
  await page
    .locator("tfoot")
    .getByText((TOTAL_BYTES + 7n).toLocaleString("en-US"))
    .waitFor();
});

test("the health page does not claim health while its node hangs, and then recovers", async () => {
  await openPage("cluster");
  await runWhilePaused([2], async () => {
    await page.getByText(/may be out of date.*did not answer/).waitFor();
    await getRegion("Nodes up").waitFor({ state: "hidden" });
  });
  await getRegion("Nodes up").getByText("3 of 3").waitFor();
});

test("an export without a majority names the missing nodes", async () => {
  await openPage("links");
  await runWhilePaused([1, 3], async () => {
    await page.getByText("may be out of date").waitFor();
    await clickButton("Export CSV");
    const message = await page.getByText("The export failed").innerText();
    assert.match(message, /node-1, node-3/);
    assert.doesNotMatch(message, /os error|\{/);
  });
});

test("the dashboard works over HTTPS with a reader token, and changes settings with an admin token", async () => {
  const [password, adminToken] = ["reader", "admin"].map((role) =>
    cluster.runCommand("credential", "token", `--role=${role}`, `--name=${role}`).toString().trim(),
  );
  cluster.restartWithHttps();
  const securePage = await browser.newPage({ ignoreHTTPSErrors: true, httpCredentials: { username: "any", password } });
  securePage.setDefaultTimeout(TIMEOUT_MS);
  await securePage.goto(`${cluster.getNodeUrl(1).replace("http:", "https:")}#settings`);
  await securePage.getByLabel("Admin token").fill(adminToken);
  await securePage.getByRole("combobox", { name: "Group" }).selectOption("peer");
  await securePage.getByRole("button", { name: "Remove group" }).click();
  await securePage.getByRole("button", { name: "Confirm" }).click();
  await securePage.getByText("Saved.").waitFor();
  assert.deepEqual(JSON.parse(cluster.runCommand("links", "list", "--format=json").toString()).groups, {});
});

test("every page names a killed node, and the health page what the next report waits for", async () => {
  await openPage("cluster");
  assert.match(await getRegion("The next report waits for").innerText(), /clients/);
  cluster.signalNode(3, "SIGKILL");
  await getRegion("Nodes up").getByText("2 of 3").waitFor();
  await openPage("traffic");
  await page
    .locator(".notice")
    .getByText(/node-3.*down/)
    .first()
    .waitFor();
});
