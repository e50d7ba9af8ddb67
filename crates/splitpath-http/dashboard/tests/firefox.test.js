// Firefox over HTTPS with a reader's token. It shows the Week and Month inputs as plain text fields.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, afterEach, before, test } from "node:test";
// Playwright drives only its own build of Firefox.
import { launch } from "puppeteer-core";
import { TestCluster, TIMEOUT_MS, TOTAL_BYTES } from "./cluster.js";

const cluster = new TestCluster();
const browser = await launch({
  browser: "firefox",
  executablePath: process.env.FIREFOX ?? execFileSync("which", ["firefox-esr"]).toString().trim(),
  acceptInsecureCerts: true,
  // These turn off the browser's background requests.
  extraPrefsFirefox: {
    "network.dns.disabled": true,
    "network.captive-portal-service.enabled": false,
    "network.connectivity-service.enabled": false,
  },
});
const page = await browser.newPage();
/** @type {unknown[]} */
const scriptErrors = [];
let readerToken = "";

/** @type {(fragment: string) => Promise<void>} */
async function openPage(fragment) {
  await page.goto("about:blank");
  await page.goto(`${cluster.getNodeUrl(1).replace("http://", `https://any:${readerToken}@`)}#${fragment}`);
  await page.waitForSelector("main[aria-busy=false]");
}

/** @type {(text: string) => Promise<unknown>} */
function waitForText(text) {
  return page.waitForFunction((text) => document.body.textContent.includes(text), {}, text);
}

/** @type {(title: string, text: string) => Promise<void>} */
async function enterText(title, text) {
  await page.locator(`input[aria-label="${title}"]`).click({ count: 3 });
  await page.keyboard.type(text);
  await page.keyboard.press("Enter");
}

before(async () => {
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => scriptErrors.push(error));
  cluster.startNodes();
  await cluster.publishHours();
  readerToken = cluster.runCommand("credential", "token", "--role=reader", "--name=reader").toString().trim();
  cluster.restartWithHttps();
});
afterEach(() => assert.deepEqual(scriptErrors, []));
after(async () => {
  await browser.close();
  cluster.stopNodes();
});

test("every page loads, and totals are exact", async () => {
  for (const fragment of ["links", "capacity", "bills", "dispute", "hours", "cluster", "settings", "traffic"]) {
    await openPage(fragment);
    assert.doesNotMatch(await page.content(), /This page cannot be shown/, fragment);
  }
  await waitForText(`${TOTAL_BYTES.toLocaleString("en-US")} bytes`);
});

test("a typed week or month selects its range, and another format gets an example", async () => {
  for (const [title, text, example, expected] of [
    ["Week", "2027-W02", "2027-W01", "11 Jan 2027, 00:00 to 18 Jan 2027, 00:00"],
    ["Month", "2026-12", "2027-01", "1 Dec 2026, 00:00 to 1 Jan 2027, 00:00"],
  ]) {
    await page.select("select[aria-label=Period]", title.toLowerCase());
    await enterText(title, "12/2026");
    await waitForText(`Write it as ${example}.`);
    await enterText(title, text);
    await waitForText(`${expected} (UTC)`);
  }
});

test("a reader's token changes nothing, and the page says how to get an admin's", async () => {
  await openPage("contracts?link=clients");
  await enterText("Currency", "USD");
  await enterText("Price per Mbit/s and month", "1");
  await waitForText("credential token --role admin");
});
