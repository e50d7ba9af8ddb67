// Firefox over HTTPS with a reader's token. It shows the Week and Month inputs as plain text fields.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, afterEach, before, test } from "node:test";
import { firefox } from "playwright-core";
import { TestCluster, TIMEOUT_MS, TOTAL_BYTES } from "./cluster.js";

const cluster = new TestCluster();
const executablePath = process.env.FIREFOX ?? execFileSync("which", ["firefox-esr"]).toString().trim();
// This channel drives an unpatched Firefox. Without name resolution, it makes no background requests.
const browser = await firefox.launch({
  channel: "moz-firefox",
  executablePath,
  firefoxUserPrefs: {
    "network.dns.disabled": true,
    "network.captive-portal-service.enabled": false,
    "network.connectivity-service.enabled": false,
  },
});
/** @type {import("playwright-core").Page} */
let page;
/** @type {string[]} */
const scriptErrors = [];

/** @type {(fragment: string) => Promise<void>} */
async function openPage(fragment) {
  await page.goto("about:blank");
  await page.goto(`${cluster.getNodeUrl(1).replace("http:", "https:")}#${fragment}`);
  await page.locator("main[aria-busy=false]").waitFor();
}

/** @type {(title: string, text: string) => Promise<void>} */
async function enterText(title, text) {
  await page.getByLabel(title, { exact: true }).fill(text);
  await page.keyboard.press("Enter");
}

before(async () => {
  cluster.startNodes();
  await cluster.publishHours();
  const password = cluster.runCommand("credential", "token", "--role=reader", "--name=reader").toString().trim();
  cluster.restartWithHttps();
  // Firefox cannot emulate media features.
  const media = { colorScheme: null, reducedMotion: null, forcedColors: null, contrast: null };
  page = await browser.newPage({ ...media, ignoreHTTPSErrors: true, httpCredentials: { username: "any", password } });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => scriptErrors.push(error.message));
});
afterEach(() => assert.deepEqual(scriptErrors, []));
after(async () => {
  await browser.close();
  cluster.stopNodes();
});

test("every page loads, and totals are exact", async () => {
  for (const fragment of [
    "links",
    "capacity",
    "bills",
    "contracts?link=clients",
    "dispute",
    "hours",
    "cluster",
    "settings",
    "traffic",
  ]) {
    await openPage(fragment);
    assert.equal(await page.getByText("This page cannot be shown").count(), 0, fragment);
  }
  await page.getByText(`${TOTAL_BYTES.toLocaleString("en-US")} bytes`).waitFor();
});

test("a typed week or month selects its range, and another format gets an example", async () => {
  for (const [title, text, example, expected] of [
    ["Week", "2027-W02", "2027-W01", "11 Jan 2027, 00:00 to 18 Jan 2027, 00:00"],
    ["Month", "2026-12", "2027-01", "1 Dec 2026, 00:00 to 1 Jan 2027, 00:00"],
  ]) {
    await page.getByLabel("Period").selectOption(title);
    await enterText(title, "12/2026");
    await page.getByText(`Write it as ${example}.`).waitFor();
    await enterText(title, text);
    await page.getByText(`${expected} (UTC)`).waitFor();
  }
});

test("a reader's token changes nothing, and the page says how to get an admin's", async () => {
  await openPage("contracts?link=clients");
  await page.getByLabel("Currency").fill("USD");
  await enterText("Price per Mbit/s and month", "1");
  await page.getByText("credential token --role admin").waitFor();
});
