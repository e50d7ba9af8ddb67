// The dashboard in headless Chromium against a real cluster. The tests run in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { chromium } from "playwright-core";
import {
  FIRST_HOUR,
  FORMULA_APPLICATION,
  HTML_LABEL,
  HTML_TAP,
  LARGE_BYTES,
  LATE_BYTES,
  TestCluster,
  TIMEOUT_MS,
  TOTAL_BYTES,
} from "./cluster.js";

const cluster = new TestCluster();
const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"]).toString().trim();
const browser = await chromium.launch({ executablePath });
const page = await browser.newPage();
/** Script errors, dialogs and requests to other origins. @type {string[]} */
const violations = [];

before(() => {
  cluster.startNodes();
  const origin = cluster.getNodeUrl(2);
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => violations.push(error.message));
  page.on("dialog", (dialog) => violations.push(dialog.message()));
  page.on("request", (request) => request.url().startsWith(origin) || violations.push(request.url()));
  page.on("console", (message) => message.text().includes("Content Security") && violations.push(message.text()));
});
afterEach(async () => {
  assert.deepEqual(violations, []);
  assert.equal(await page.locator("main img, main b").count(), 0, "a name was parsed as HTML");
});
after(async () => {
  await browser.close();
  cluster.stopNodes();
});

/** @type {(fragment: string) => Promise<void>} */
async function openPage(fragment) {
  await page.goto("about:blank");
  await page.goto(`${cluster.getNodeUrl(2)}#${fragment}`);
  await page.locator("main[aria-busy=false]").waitFor();
}

/** @type {(name: string) => Promise<void>} */
function clickLink(name) {
  return page.getByRole("link", { name, exact: true }).first().click();
}

/** Waits for a table with `column` in `section`, and returns the column's cells. @type {(section: string, column: string) => Promise<string[]>} */
async function readColumn(section, column) {
  const has = page.locator("th").getByText(column, { exact: true });
  const table = page.getByRole("region", { name: section, exact: true }).locator("table", { has }).first();
  await table.waitFor();
  const index = (await table.locator("th").allTextContents()).indexOf(column);
  return table.locator(`tbody td:nth-child(${index + 1})`).allTextContents();
}

/** @type {(section: string, column: string) => Promise<bigint>} */
async function sumColumn(section, column) {
  return (await readColumn(section, column)).reduce((sum, text) => sum + BigInt(text.replaceAll(",", "")), 0n);
}

test("every page renders before anything is published", async () => {
  for (const fragment of ["traffic", "links", "hours", "cluster"]) {
    await openPage(fragment);
    assert.equal(await page.locator("h1").count(), 1, await page.locator("main").innerText());
  }
  await cluster.publishHours();
});

test("every grouping shows the exact total, above 2^64", async () => {
  for (const dimension of ["label", "application", "link", "direction"]) {
    await openPage(`traffic?group_by=${dimension}`);
    assert.equal(await sumColumn("Totals", "Bytes"), TOTAL_BYTES);
    assert.ok((await page.locator("tfoot").innerText()).includes(TOTAL_BYTES.toLocaleString("en-US")));
    assert.equal(await page.locator(".chart .series").count(), 2);
  }
});

test("a label drills down to applications and links, and exports that view", async () => {
  await openPage("traffic");
  await page.locator(".chart svg").hover({ position: { x: 90, y: 100 } });
  assert.ok((await page.locator(".tooltip").innerText()).includes(HTML_LABEL));
  await clickLink(HTML_LABEL);
  await clickLink(FORMULA_APPLICATION);
  assert.deepEqual(await readColumn("Totals", "Link"), [HTML_TAP, "clients"]);
  const [download] = await Promise.all([page.waitForEvent("download"), clickLink("Export CSV")]);
  assert.ok(readFileSync(await download.path(), "utf8").includes(`,${2n * LARGE_BYTES + LATE_BYTES},`));
});

test("the period and the time zone select the range, which names its unpublished hours", async () => {
  await openPage("traffic");
  await page.getByLabel("Period").selectOption("Week");
  await page.getByText("Incomplete: the 156 hours from 4 Jan 2027, 12:00 on").waitFor();
  await page.getByLabel("Time zone").selectOption("Asia/Shanghai");
  await page.getByText("Incomplete: the 148 hours from 4 Jan 2027, 20:00 on").waitFor();
  await openPage("traffic?month=2027-13");
  assert.match(await page.getByRole("alert").innerText(), /"2027-13" is not a month/);
});

test("an hour shows its reconciliation, its diff and the drill-down of an old version", async () => {
  await openPage("hours");
  assert.deepEqual(
    (await readColumn("Published hours", "Version")).map((text) => text[0]),
    ["1", "2"],
  );
  await clickLink("4 Jan 2027, 10:00");
  const hourBytes = TOTAL_BYTES - LARGE_BYTES - 101n;
  assert.equal(await sumColumn("Labels", "Bytes"), hourBytes);
  assert.equal(await sumColumn("Reconciliation with the tap counters", "Bytes at the tap"), hourBytes);
  assert.deepEqual(await readColumn("Reconciliation with the tap counters", "Check"), ["equal", "equal"]);
  assert.equal(await sumColumn("Changes from version 1 to version 2", "Change in bytes"), LATE_BYTES);
  await clickLink("Version 1");
  await page.getByText("Version 2 corrects this version.").waitFor();
  assert.equal(await sumColumn("Labels", "Bytes"), hourBytes - LATE_BYTES);
  await clickLink(HTML_LABEL);
  assert.equal(await sumColumn(`Applications of ${HTML_LABEL}`, "Bytes"), LARGE_BYTES + 101n);
});

test("links and groups are shown against their capacity", async () => {
  await openPage("links");
  const capacities = await readColumn("95th percentile statement", "Capacity");
  assert.deepEqual(capacities, ["100 Gbit/s", "100 Gbit/s", "200 Gbit/s", "200 Gbit/s"]);
  await clickLink(HTML_TAP);
  await page
    .getByRole("region", { name: `rate of ${HTML_TAP}` })
    .getByText("Capacity 100 Gbit/s")
    .waitFor();
});

test("no table overlaps its neighbor, and no page is wider than a narrow window", async () => {
  for (const width of [390, 1280]) {
    await page.setViewportSize({ width, height: 720 });
    for (const fragment of ["traffic", "links", "hours", `hour?hour=${FIRST_HOUR}`, "cluster"]) {
      await openPage(fragment);
      const overflowCount = await page.locator("html, .columns > *").evaluateAll((elements) => {
        const visible = elements.filter((element) => getComputedStyle(element).overflowX === "visible");
        return visible.filter((element) => element.scrollWidth > element.clientWidth).length;
      });
      assert.equal(overflowCount, 0, `${fragment} at ${width} pixels`);
    }
  }
});

test("the health page names what the next report waits for, and notices a killed node", async () => {
  await openPage("cluster");
  assert.match(await page.getByRole("region", { name: "The next report waits for" }).innerText(), /clients/);
  process.kill(Number(readFileSync(join(cluster.directory, "node-3.pid"), "utf8")), "SIGKILL");
  await page.getByRole("region", { name: "Nodes up" }).getByText("2 of 3").waitFor();
});
