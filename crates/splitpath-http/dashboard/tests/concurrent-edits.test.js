// Two tabs change the same settings and contracts.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { browser, clickButton, cluster, confirmForm, openPage, page, previewForm, submitForm } from "./browser.js";

const TIERS = "Tiers, as Gbit/s=price";
const FROM = "From (optional)";
const PRICE = "Price per Mbit/s and month";
const REFUSAL = "have changed since you saw them";
const otherTab = await browser.newPage();
let adminToken = "";

/** @type {(fragment: string) => Promise<void>} */
async function openBothTabs(fragment) {
  await openPage(fragment);
  await otherTab.goto("about:blank");
  await otherTab.goto(page.url());
  for (const tab of [page, otherTab]) await tab.getByLabel("Admin token").fill(adminToken);
}

/** @type {(action: string, values: Record<string, string>, needsConfirmation: boolean) => Promise<void>} */
async function saveInOtherTab(action, values, needsConfirmation) {
  const form = await submitForm(action, values, otherTab);
  if (needsConfirmation) await form.getByRole("button", { name: "Confirm" }).click();
  await form.locator(".good").waitFor();
}

/** @type {(title: string, expected: string) => Promise<unknown>} */
function waitForValue(title, expected) {
  return page.waitForFunction(
    ([selector, text]) => /** @type {HTMLInputElement} */ (document.querySelector(selector)).value === text,
    [`input[aria-label="${title}"]`, expected],
  );
}

/** @type {(action: string, values: Record<string, string>) => Promise<void>} */
async function fillForm(action, values) {
  const form = page.getByRole("form", { name: action, exact: true });
  for (const [title, value] of Object.entries(values)) await form.getByLabel(title, { exact: true }).fill(value);
}

/** Submits a form as it is, and checks that the node refuses it as outdated. @type {(action: string) => Promise<void>} */
async function assertRefused(action) {
  const result = (await submitForm(action, {})).locator(".bad, .good, .confirmation").first();
  assert.match(await result.innerText(), new RegExp(REFUSAL));
}

/** @type {(...args: string[]) => any} */
function queryJson(...args) {
  return JSON.parse(cluster.runCommand(...args, "--format=json").toString());
}

before(() => {
  cluster.startNodes(["a", "b", "c"]);
  adminToken = cluster.runCommand("credential", "token", "--role=admin", "--name=planner").toString();
});

test("a group's open confirmation does not undo another tab's change", async () => {
  cluster.runCommand("links", "set-group", "peer", "a");
  await openBothTabs("settings");
  await previewForm("Set group", { Group: "peer", Links: "a, c" });
  await saveInOtherTab("Set group", { Group: "peer", Links: "a, b" }, true);
  await page.getByRole("cell", { name: "a, b" }).waitFor();
  await clickButton("Confirm");
  await page.getByText("have changed since you saw them").waitFor();
  assert.deepEqual(queryJson("links", "list").groups, { peer: ["a", "b"] });
});

test("a capacity replaces another tab's scheduled one, or ends, only after a confirmation", async () => {
  await openBothTabs("settings");
  await saveInOtherTab("Set capacity", { Links: "a", "Gbit/s": "800", [FROM]: "2090-06-01T00:00" }, false);
  await page.getByRole("cell", { name: "800 Gbit/s" }).waitFor();
  for (const from of ["2090-02-01T00:00", ""]) {
    const confirmation = await previewForm("Set capacity", { Links: "a", "Gbit/s": "400", [FROM]: from });
    assert.match(await confirmation.innerText(), /replaces later entries \(800 Gbit\/s for a from 1 Jun 2090/);
  }
  const removal = await previewForm("Set capacity", { "Gbit/s": "0", [FROM]: "2091-01-01T00:00" });
  assert.match(await removal.innerText(), /removes the capacity of a, from/);
});

test("a capacity from now needs no confirmation in the minute in which the current one starts", async () => {
  for (const capacity of ["100G", "200G"]) cluster.runCommand("links", "set-capacity", capacity, "b");
  const { history } = queryJson("links", "list");
  const current = history.find((/** @type {any} */ row) => row.capacity_bits_per_second === 200e9);
  const tab = await browser.newPage();
  await tab.clock.setFixedTime(Date.parse(current.period.from) + 1000);
  await tab.goto(`${cluster.getNodeUrl(2)}#settings`);
  await tab.getByLabel("Admin token").fill(adminToken);
  const form = await submitForm("Set capacity", { Links: "b", "Gbit/s": "300" }, tab);
  assert.equal(await form.locator(".bad, .good, .confirmation").first().innerText(), "Saved.");
  await tab.close();
});

test("a contract form that was edited before another tab saved restores no old term", async () => {
  cluster.runCommand("contracts", "set", "a", "--currency=USD", "--price=1", "--tiers=100G=0.15");
  await openBothTabs("contracts?link=a");
  await page.getByLabel(TIERS).fill("100=0.15, 200=0.10");
  await saveInOtherTab("Save contract", { [TIERS]: "100=0.14" }, true);
  await page.getByRole("cell", { name: "0.14 above" }).waitFor();
  await (await submitForm("Save contract", {})).getByText(REFUSAL).waitFor();
  await waitForValue(TIERS, "100=0.14");

  await page.getByLabel(TIERS).fill("100=0.14, 200=0.10");
  await saveInOtherTab("Save contract", { Percentile: "90" }, true);
  await page.getByRole("cell", { name: "percentile 90" }).waitFor();
  await (await submitForm("Save contract", {})).getByText(REFUSAL).waitFor();
  await waitForValue("Percentile", "90");
  await confirmForm("Save contract", { [TIERS]: "100=0.14, 200=0.10" });
  const { tiers, percentile } = queryJson("contracts", "list").contracts.at(-1).terms;
  assert.deepEqual([tiers.length, tiers[0].price, percentile], [2, "0.14", "90"]);
});

test("a price that was typed before another tab ended the contract does not revive it", async () => {
  cluster.runCommand("contracts", "set", "b", "--currency=USD", "--price=1");
  await openBothTabs("contracts?link=b");
  await fillForm("Save contract", { [PRICE]: "2" });
  await saveInOtherTab("End contract", { [FROM]: "2020-01-01T00:00" }, true);
  await page.getByRole("cell", { name: "1 Jan 2020" }).waitFor();
  await assertRefused("Save contract");
  assert.equal(queryJson("contracts", "list", "--link=b").contracts.at(-1).period.to, "2020-01-01T00:00:00Z");
});

test("a dated price does not replace the one that another tab has set for that day", async () => {
  cluster.runCommand("contracts", "set", "c", "--currency=USD", "--price=1");
  await openBothTabs("contracts?link=c");
  await fillForm("Save contract", { [PRICE]: "2", [FROM]: "2090-03-01T00:00" });
  await saveInOtherTab("Save contract", { [PRICE]: "3", [FROM]: "2090-03-01T00:00" }, true);
  await page.getByRole("cell", { name: "3 USD" }).waitFor();
  await assertRefused("Save contract");
  assert.equal(queryJson("contracts", "list", "--link=c").contracts.at(-1).terms.price, "3");

  // The form keeps the date, and a change of another contract does not outdate it.
  await waitForValue(PRICE, "1");
  await fillForm("Save contract", { [PRICE]: "2" });
  cluster.runCommand("contracts", "set", "a", "--price=7");
  await confirmForm("Save contract");
  const { period, terms } = queryJson("contracts", "list", "--link=c").contracts.at(-1);
  assert.deepEqual([period.from, terms.price], ["2090-03-01T00:00:00Z", "2"]);
});

test("a capacity that was typed before another tab saved one is refused, and can then be sent again", async () => {
  await openBothTabs("settings");
  await fillForm("Set capacity", { Links: "b", "Gbit/s": "400" });
  await saveInOtherTab("Set capacity", { Links: "b", "Gbit/s": "801" }, false);
  await page.getByRole("cell", { name: "801 Gbit/s" }).waitFor();
  await assertRefused("Set capacity");
  assert.equal(queryJson("links", "list").capacities.b, 801e9);
  await page.locator("main[aria-busy=false]").waitFor();
  const savedNotice = (await submitForm("Set capacity", {})).getByText("Saved.");
  await savedNotice.waitFor();
  await page.getByRole("cell", { name: "400 Gbit/s" }).waitFor();

  cluster.runCommand("links", "set-capacity", "5G", "c");
  await savedNotice.waitFor({ state: "detached" });
});

test("an outage that another tab has declared is not cancelled unseen", async () => {
  await openBothTabs("settings");
  await fillForm("Cancel outage", { Links: "c", From: "2026-01-01T00:00", To: "2026-02-01T00:00" });
  await saveInOtherTab("Declare outage", { Links: "c", From: "2026-01-10T00:00", To: "2026-01-11T00:00" }, false);
  await page.getByRole("cell", { name: "10 Jan 2026" }).waitFor();
  await assertRefused("Cancel outage");
  assert.ok(queryJson("links", "list").history.some((/** @type {{kind: string}} */ row) => row.kind === "outage"));
});
