// The forms that change contracts and bills. The tests run in order.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  clickButton,
  clickLink,
  cluster,
  confirmForm,
  getRegion,
  openPage,
  page,
  previewForm,
  readColumn,
  submitForm,
} from "./browser.js";

const PRICE = "Price per Mbit/s and month";
const FROM = "From (optional)";
let adminToken = "";

/** @type {(fragment: string) => Promise<void>} */
async function openAsAdmin(fragment) {
  await openPage(fragment);
  await page.getByLabel("Admin token").fill(adminToken);
}

/** @returns {DatedContract[]} */
function listContracts() {
  return JSON.parse(cluster.runCommand("contracts", "list", "--format=json").toString()).contracts;
}

// The link carries 100 Mbit/s through November 2026 in every zone.
before(async () => {
  cluster.startNodes(["east"]);
  adminToken = cluster.runCommand("credential", "token", "--role=admin", "--name=billing").toString();
  const start = Date.UTC(2026, 9, 31) / 1000;
  const seconds = 16 * 86_400;
  const rows = [start, start + seconds].map(
    (from) => `${from},${from + seconds},192.0.2.1,10.0.0.1,443,50000,in,${100 * 125_000 * seconds}`,
  );
  cluster.sendRecords("east", "east.csv", rows, String(start + 2 * seconds + 30));
  await cluster.waitForVersionCount(32 * 24);
});

test("a contract accepts local number formats, and keeps its zone through a correction", async () => {
  await openAsAdmin("contracts?link=east");
  await page.getByLabel("Billing zone").selectOption("Asia/Shanghai");
  await submitForm("Save contract", { Currency: "USD", [PRICE]: "1,000" });
  await page.locator("label", { hasText: PRICE }).getByText("Write 1.000 or 1000.").waitFor();
  await confirmForm("Save contract", {
    [PRICE]: "0,85",
    Percentile: "95%",
    "Peering ratio limit": "2:1",
    "Tiers, as Gbit/s=price": "102,5=0,3, 150=0,25",
  });
  await confirmForm("Save contract", { [PRICE]: "3", [FROM]: "2020-01-01T00:00" });
  assert.deepEqual(await readColumn("Contracts", "Billing day"), ["1, Asia/Shanghai", "1, Asia/Shanghai"]);
  assert.equal(
    (await readColumn("Contracts", "Per Mbit/s and month"))[0],
    "0.85 USD, 0.3 above 102.5 Gbit/s, 0.25 above 150 Gbit/s",
  );
  assert.equal(await page.getByLabel("Billing zone").inputValue(), "Asia/Shanghai");
});

test("editing one field keeps today's price, a scheduled price and a scheduled end", async () => {
  await confirmForm("Save contract", { [PRICE]: "9", [FROM]: "2090-07-01T00:00" });
  await confirmForm("End contract", { [FROM]: "2091-01-01T00:00" });
  await openAsAdmin("contracts?link=east");
  assert.equal(await page.getByLabel(PRICE).inputValue(), "3");
  await confirmForm("Save contract", { "Peering ratio limit": "" });
  const contracts = listContracts().slice(-2);
  assert.deepEqual(
    contracts.map(({ terms }) => `${terms.price} ${terms.max_ratio}`),
    ["3 null", "9 null"],
  );
  assert.deepEqual(contracts[1].period, { from: "2090-06-30T16:00:00Z", to: "2090-12-31T16:00:00Z" });
});

test("a change shows its effect first, and its time is in the billing zone", async () => {
  await openAsAdmin("contracts?link=east&time_zone=UTC");
  const contracts = listContracts();
  const confirmation = await previewForm("Save contract", { [PRICE]: "6", [FROM]: "2026-11-11T00:00" });
  await confirmation.getByRole("row", { name: "2026-11 Draft 300.00 USD 500.00 USD" }).waitFor();
  assert.deepEqual(listContracts(), contracts);
  await confirmForm("Save contract");
  await openAsAdmin("bill?link=east&period=2026-11&time_zone=UTC");
  await page.getByText("1 Nov 2026, 00:00 to 1 Dec 2026, 00:00 (Asia/Shanghai)").waitFor();
});

test("a draft that changed after it was shown is not issued", async () => {
  await previewForm("Issue bill");
  cluster.runCommand("contracts", "set", "east", "--price=9", "--from=2026-11-11");
  await clickButton("Confirm");
  await page.getByText("have changed since you saw them").waitFor();
  await getRegion("Total").getByText("700.00 USD").waitFor();
  await page.getByRole("heading", { name: "Draft bill" }).waitFor();
});

test("another month clears the permission to issue an incomplete period", async () => {
  await openAsAdmin("bill?link=east&period=2026-12");
  await page.getByLabel("Issue although incomplete").check();
  await (await previewForm("Issue bill")).getByText("is incomplete").waitFor();
  await page.getByLabel("Month").fill("2089-01");
  await page.getByRole("heading", { name: "Draft bill for east, 2089-01" }).waitFor();
  assert.equal(await page.getByLabel("Issue although incomplete").isChecked(), false);
  assert.equal(await page.getByRole("alertdialog").count(), 0);
});

test("a void bill stays on record beside its replacement", async () => {
  await openAsAdmin("bills");
  await confirmForm("Issue all bills", { Month: "2026-11" });
  await clickLink("2026-11");
  await confirmForm("Void bill", { Reason: "<b>wrong currency" });
  await confirmForm("Issue bill");
  await clickLink("Show it");
  await page.getByText(/Void since .*: <b>wrong currency/).waitFor();
  await openPage("bills");
  assert.deepEqual(await readColumn("Issued bills", "Number"), ["2", "void 1"]);
  assert.deepEqual(await readColumn("Issued bills", "With adjustments"), ["700.00 USD", "0.00 USD"]);
});

test("a backdated group change shows the bill that it moves, and the link that it bills twice", async () => {
  cluster.runCommand("taps", "add", "west", "--from=2026-10-01T00:00:00Z");
  cluster.runCommand("links", "set-group", "first", "east");
  cluster.runCommand("links", "set-group", "second", "west");
  for (const name of ["first", "second"]) cluster.runCommand("contracts", "set", name, "--currency=USD", "--price=2");
  cluster.runCommand("bills", "issue", "first", "--month=2026-11");
  await openAsAdmin("settings");
  const confirmation = await previewForm("Set group", { Group: "first", Links: "west", [FROM]: "2026-11-01T00:00" });
  await confirmation.getByRole("row", { name: "first 2026-11 Bill 3, adjustment 1 200.00 USD 0.00 USD" }).waitFor();
  await confirmation.getByText('Link "west" is billed twice: under the contract of group "first"').waitFor();
  await confirmForm("Set group");
});

test("a bill is voided from the view of its adjustment", async () => {
  cluster.runCommand("bills", "issue", "first", "--month=2026-11", "--allow-incomplete");
  await openAsAdmin("bill?link=first&period=2026-11&adjustment=1");
  await confirmForm("Void bill", { Reason: "wrong group" });
  await page.getByText("Voided bill 3").waitFor();
  assert.equal(await page.getByText("This page cannot be shown").count(), 0);
  await page.getByRole("heading", { name: "Draft bill for first" }).waitFor();
});

test("a first contract is confirmed in its billing zone, and the list of bills names its zones", async () => {
  await openAsAdmin("contracts?link=west");
  await page.getByLabel("Billing zone").selectOption("Asia/Shanghai");
  const confirmation = await previewForm("Save contract", {
    Currency: "USD",
    [PRICE]: "1",
    [FROM]: "2026-11-10T00:00",
  });
  assert.match(await confirmation.locator(".notice").first().innerText(), /10 Nov 2026, 00:00:00 Asia\/Shanghai/);
  await openPage("bills?link=east");
  assert.match((await readColumn("Issued bills", "Issued"))[0], / Asia\/Shanghai$/);
});

test("a bill with smoothed rates is issued only with their acceptance", async () => {
  cluster.runCommand("links", "set-group", "smoothed", "east");
  cluster.runCommand("contracts", "set", "smoothed", "--currency=USD", "--price=2");
  cluster.runCommand("exporters", "set", "--link=east", "--value=active_timeout=30m");
  await openAsAdmin("bill?link=smoothed&period=2026-11");
  await (await submitForm("Issue bill", {})).getByText("if both parties accept that").waitFor();
  await page.getByLabel("Accept smoothed or shifted rates").check();
  await confirmForm("Issue bill");
  await page.getByText("The billable rate can be too low or too high").first().waitFor();
});
