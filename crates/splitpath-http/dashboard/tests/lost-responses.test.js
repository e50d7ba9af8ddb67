// Changes whose request or response the network drops.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { clickButton, cluster, openPage, page, previewForm, submitForm } from "./browser.js";
import { FIRST_HOUR } from "./cluster.js";

const SUCCESS = "A response was lost, but the change has taken effect, once.";
let adminToken = "";

/** @type {(fragment: string) => Promise<void>} */
async function openAsAdmin(fragment) {
  await openPage(fragment);
  await page.getByLabel("Admin token").fill(adminToken);
}

/** @type {(...args: string[]) => any} */
function queryJson(...args) {
  return JSON.parse(cluster.runCommand(...args, "--format=json").toString());
}

/** Drops the next `count` changes that are no dry runs. @type {(count: number, onDrop: (deliver: () => Promise<unknown>) => Promise<unknown>) => Promise<unknown>} */
function dropChanges(count, onDrop) {
  const isChange = (/** @type {URL} */ url) =>
    url.searchParams.has("expected_digest") && !url.searchParams.has("dry_run");
  return page.route(isChange, (route) => onDrop(() => route.fetch()).then(() => route.abort()), { times: count });
}

before(async () => {
  cluster.startNodes(["a"]);
  adminToken = cluster.runCommand("credential", "token", "--role=admin", "--name=billing").toString().trim();
  cluster.sendRecords("a", "a.csv", [`${FIRST_HOUR},${FIRST_HOUR},192.0.2.1,10.0.0.1,443,50000,in,1000`]);
  await cluster.waitForVersionCount(1);
  cluster.runCommand("contracts", "set", "a", "--currency=USD", "--price=1", "--commit=10M");
});

test("a bill whose response is dropped is reported as issued", async () => {
  await openAsAdmin("bill?link=a&period=2027-01");
  await page.getByLabel("Issue although incomplete").check();
  await previewForm("Issue bill");
  await dropChanges(1, (deliver) => deliver());
  await clickButton("Confirm");
  await page.getByText(`${SUCCESS} Issued bill 1`).waitFor();
  await page.getByRole("heading", { name: "Bill 1 for a" }).waitFor();
  assert.equal(await page.getByText("failed").count(), 0);
  assert.equal(queryJson("bills", "list").bills.length, 1);
});

test("a stored change is not repeated over a later one", async () => {
  await openAsAdmin("settings");
  await dropChanges(1, async (deliver) => {
    await deliver();
    cluster.runCommand("links", "set-capacity", "800G", "a");
  });
  await (await submitForm("Set capacity", { Links: "a", "Gbit/s": "400" })).getByText(SUCCESS).waitFor();
  assert.equal(queryJson("links", "list").capacities.a, 800e9);
});

test("a change that never arrived fails if another one has outdated it", async () => {
  await openAsAdmin("settings");
  await dropChanges(1, async () => cluster.runCommand("links", "set-capacity", "900G", "a"));
  await (await submitForm("Set capacity", { Links: "a", "Gbit/s": "400" })).getByText("nothing was stored").waitFor();
  assert.equal(queryJson("links", "list").capacities.a, 900e9);
});

test("an outcome is called unknown for as long as no response arrives", async () => {
  await openAsAdmin("contracts?link=a");
  await previewForm("Save contract", { "Price per Mbit/s and month": "2", "From (optional)": "2090-01-01T00:00" });
  const { billing_version } = queryJson("status");
  await dropChanges(5, (deliver) => deliver());
  await clickButton("Confirm");
  await page.getByText(/It is not known yet whether "Save contract" took effect.*at most once/).waitFor();
  await clickButton("Ask again");
  await page.getByText(SUCCESS).waitFor();
  assert.equal(queryJson("status").billing_version, billing_version + 1);
});

test("a failure that names an unreachable node ends when the node answers", async () => {
  await openAsAdmin("settings");
  await page.route("**/api/**", (route) => route.abort());
  const form = await submitForm("Set capacity", { Links: "a", "Gbit/s": "400" });
  await form.getByText("cannot be reached").waitFor();
  await page.unrouteAll();
  await form.getByText("stored nothing. The node answers again").waitFor();
});

test("a change is reported as stored if the cluster has only kept that fact", async () => {
  await openAsAdmin("contracts?link=a");
  await previewForm("Save contract", { "Price per Mbit/s and month": "3", "From (optional)": "2091-01-01T00:00" });
  // Later responses displace the first one.
  await dropChanges(1, async (deliver) => {
    await deliver();
    for (let year = 2050; year < 2090; year++)
      cluster.runCommand("contracts", "set", "a", `--price=${year}`, `--from=${year}-01-01`);
  });
  await clickButton("Confirm");
  await page.getByText(`${SUCCESS} Saved.`).waitFor();
});

test("a failed reload keeps an edited form", async () => {
  await openAsAdmin("settings");
  await page.getByLabel("Gbit/s").fill("123");
  await page.route(/\/api\/(?!.*status)/, (route) => route.abort());
  cluster.runCommand("links", "set-capacity", "700G", "a");
  await page.getByText("This page may be outdated").waitFor();
  await page.unrouteAll();
  await page.getByText("This page may be outdated").waitFor({ state: "detached" });
  assert.equal(await page.getByLabel("Gbit/s").inputValue(), "123");
});
