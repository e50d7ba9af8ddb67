// A view follows its URL, says what it lacks, and fits a phone.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { clickLink, cluster, getRegion, openPage, page, readColumn } from "./browser.js";
import { FIRST_HOUR, HTML_TAP } from "./cluster.js";

/** @type {(name: string, header: string) => Promise<void>} */
function uploadSamples(name, header) {
  const buffer = Buffer.from(`${header}\n${FIRST_HOUR},1,1\n`);
  return page.getByLabel("Peer's samples").setInputFiles({ name, mimeType: "text/csv", buffer });
}

/** @type {(title: string, text: string) => Promise<void>} */
async function enterText(title, text) {
  await page.getByLabel(title, { exact: true }).fill(text);
  await page.keyboard.press("Enter");
}

before(async () => {
  cluster.startNodes();
  await cluster.publishHours();
});

test("an hour with an unmeasured link says so, and names the link", async () => {
  await openPage(`hour?hour=${FIRST_HOUR}`);
  assert.ok((await page.getByText("Incomplete:").innerText()).includes(`${HTML_TAP}, clients`));
  assert.equal(await page.locator(".badge.good").count(), 0);
  await openPage("hours");
  assert.equal((await readColumn("Published hours", "Missing data"))[0], `${HTML_TAP}, clients`);
});

test("the column names of one file do not apply to the next, and a reset removes the file", async () => {
  await openPage("dispute?link=clients&in_column=a_mbps&out_column=b_mbps");
  await uploadSamples("first.csv", "time,a_mbps,b_mbps");
  await page.getByText("· first.csv").waitFor();
  await uploadSamples("second.csv", "time,in_mbps,out_mbps");
  await page.getByText("· second.csv").waitFor();
  await enterText("In column", "absent");
  await clickLink("Reset the selection");
  await page.getByText("Choose a CSV or Excel file").waitFor();
  assert.equal(await page.getByLabel("In column").inputValue(), "");
  assert.equal(await page.getByLabel("Peer's samples").inputValue(), "");
});

test("the top servers keep a start that is refused", async () => {
  await openPage("breakdown");
  await enterText("From", "2030-01-01T00:00");
  await page.getByText("This page cannot be shown").waitFor();
  assert.equal(await page.getByLabel("From").inputValue(), "2030-01-01T00:00");
});

test("a date field follows the page after Back by keyboard", async () => {
  await openPage("traffic?day=2027-01-04");
  await enterText("Day", "2027-01-05");
  await page.getByText("5 Jan 2027, 00:00 to 6 Jan 2027").waitFor();
  await page.getByLabel("Day").press("Alt");
  await page.goBack();
  await page.getByText("4 Jan 2027, 00:00 to 5 Jan 2027").waitFor();
  assert.equal(await page.getByLabel("Day").inputValue(), "2027-01-04");
});

test("a grouping that the page does not have is named in its error", async () => {
  await openPage("traffic?group_by=label,link");
  assert.match(await page.getByText("This page cannot be shown").innerText(), /group_by must be one of/);
});

test("a large custom label has a color beside all built-in ones", async () => {
  await openPage("traffic");
  const colors = await page.evaluate(async (path) => {
    const { assignColors, REMAINDER_COLOR } = await import(path);
    const builtIn = `video-streaming conferencing web social-media software-update gaming cloud-storage file-sharing
      tunnel messaging audio-streaming email remote-access dns other`.split(/\s+/);
    const names = [..."abcdefgh", ...builtIn];
    return [REMAINDER_COLOR, ...names.slice(0, 12).map(assignColors("label", names))];
  }, "/colors.js");
  assert.equal(new Set(colors).size, 13);
});

test("at 390 pixels, every number and badge of a table is wholly in view", async () => {
  await page.setViewportSize({ width: 390, height: 720 });
  for (const fragment of ["traffic", "links", "hours", `hour?hour=${FIRST_HOUR}`, "cluster"]) {
    await openPage(fragment);
    await page.locator("td").first().waitFor();
    const hiddenTexts = await page
      .locator("td")
      .evaluateAll((cells) =>
        cells.filter((cell) => cell.getBoundingClientRect().right > 390).map((cell) => cell.textContent),
      );
    assert.deepEqual(hiddenTexts, [], fragment);
  }
  await getRegion("Nodes").getByText("leader").waitFor();
});
