// A redraw keeps the control in use, and charts answer every kind of input.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { clickLink, cluster, downloadExport, getRegion, openPage, page, sumColumn } from "./browser.js";
import { FIRST_HOUR, LARGE_BYTES } from "./cluster.js";

const CUSTOM_RANGE = "traffic?from=2027-01-04T10:00&to=2027-01-04T12:00";

before(async () => {
  cluster.startNodes();
  await cluster.publishHours();
});

/** @returns {Promise<string | null | undefined>} */
function getFocusedName() {
  return page.evaluate(() => document.activeElement?.ariaLabel ?? document.activeElement?.textContent);
}

test("typing a zone's name selects that zone", async () => {
  for (const zone of ["Asia/Shanghai", "Asia/Kolkata", "Europe/Kyiv"]) {
    await openPage("traffic?day=2027-01-04");
    await page.getByLabel("Time zone").pressSequentially(zone, { delay: 30 });
    await page.getByText(`(${zone})`).waitFor();
  }
});

test("the focus moves from From to To, and another zone shows the same hours", async () => {
  await openPage(CUSTOM_RANGE);
  const from = page.getByLabel("From", { exact: true });
  await from.press("Shift");
  await from.fill("2027-01-04T11:00");
  await page.getByLabel("To", { exact: true }).focus();
  await page.getByText("4 Jan 2027, 11:00 to 4 Jan 2027, 12:00 (UTC)").waitFor();
  assert.equal(await getFocusedName(), "To");
  await page.getByLabel("Time zone").selectOption("Asia/Shanghai");
  await page.getByText("4 Jan 2027, 19:00 to 4 Jan 2027, 20:00 (Asia/Shanghai)").waitFor();
  assert.equal(await from.inputValue(), "2027-01-04T19:00");
  assert.equal(await sumColumn("Totals", "Bytes"), LARGE_BYTES + 101n);
});

test("an invalid range leaves the controls that correct it", async () => {
  await openPage(CUSTOM_RANGE.replace("10:00", "13:00"));
  const from = page.getByLabel("From", { exact: true });
  await from.fill("2027-01-04T10:00");
  await getRegion("Totals").waitFor();
  await from.fill("2027-01-04T14:00");
  await page.getByText("This page cannot be shown").waitFor();
  assert.equal(await getFocusedName(), "From");
  assert.equal(await getRegion("Totals").count(), 0);
});

test("an export uses a day that was typed without Enter", async () => {
  await openPage("traffic?day=2027-01-02");
  await page.getByLabel("Day", { exact: true }).pressSequentially("0104");
  const { fileName, text } = await downloadExport("Export CSV");
  assert.match(fileName, /2027-01-04/);
  assert.ok(text.includes(String(LARGE_BYTES + 101n)), text);
});

test("Enter on a link keeps the focus on it", async () => {
  await openPage("links");
  await page.getByRole("link", { name: "clients", exact: true }).first().press("Enter");
  await page.getByText("Statement of clients").waitFor();
  assert.equal(await getFocusedName(), "clients");
});

test("a refresh keeps the selected text and the scroll position, and so does Back", async () => {
  await page.setViewportSize({ width: 1280, height: 300 });
  await openPage("cluster");
  await page.getByRole("cell", { name: "node-3" }).scrollIntoViewIfNeeded();
  await page.getByRole("cell", { name: "node-3" }).selectText();
  const readState = () => page.evaluate(() => [scrollY, getSelection()?.toString().trim()]);
  const [scrollPosition] = await readState();
  assert.ok(Number(scrollPosition) > 0);
  await page.getByText(await page.getByText(/^Updated/).innerText()).waitFor({ state: "hidden" });
  assert.deepEqual(await readState(), [scrollPosition, "node-3"]);

  await openPage("hours");
  await page.getByRole("link", { name: "4 Jan 2027, 10:00" }).scrollIntoViewIfNeeded();
  const [listPosition] = await readState();
  await clickLink("4 Jan 2027, 10:00");
  await getRegion("Version history").waitFor();
  assert.ok(page.url().includes(encodeURIComponent(FIRST_HOUR)));
  await page.goBack();
  await getRegion("Published hours").waitFor();
  assert.equal((await readState())[0], listPosition);
});

test("a chart keeps its height in a narrow window, and shows a total on touch and on a key", async () => {
  await page.setViewportSize({ width: 1280, height: 720 });
  await openPage("traffic");
  await page.setViewportSize({ width: 390, height: 720 });
  await page.waitForFunction(() => (document.querySelector("canvas")?.clientWidth ?? Infinity) < 390);
  assert.equal((await page.locator("canvas").boundingBox())?.height, 220);
  await page.locator(".u-over").tap({ position: { x: 3, y: 100 } });
  assert.match(await page.locator(".tooltip").innerText(), /4 Jan 2027, 10:00.*Total\s+246 Pbit\/s/s);
  await page.locator(".chart [role=img]").press("End");
  await page.locator(".tooltip").getByText("4 Jan 2027, 11:00").waitFor();
});
