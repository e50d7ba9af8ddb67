// From a contract to a bill, its adjustment, a dispute and an upgrade date. The tests run in order.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  checkPageWidths,
  clickLink,
  cluster,
  confirmForm,
  downloadExport,
  getRegion,
  openPage,
  page,
  readColumn,
} from "./browser.js";
import { FORMULA_APPLICATION, HTML_TAP } from "./cluster.js";

/** A Monday. The last week is the first of December. */
const START_SECONDS = Date.UTC(2026, 8, 7) / 1000;
const [WEEK_COUNT, WEEK_SECONDS] = [13, 7 * 86_400];
const UNTIL = String(START_SECONDS + WEEK_COUNT * WEEK_SECONDS + 30);
const LINK = encodeURIComponent(HTML_TAP);
let adminToken = "";

/** @type {(start: number, seconds: number, megabits: number, port: number) => string} */
function formatRecord(start, seconds, megabits, port) {
  return `${start},${start + seconds},192.0.2.1,10.0.0.1,${port},50000,in,${megabits * 125_000 * seconds}`;
}

// One link carries 100 Mbit/s in the first week, and 10 more in each further one. The other carries a constant 50.
before(async () => {
  cluster.startNodes();
  adminToken = cluster.runCommand("credential", "token", "--role=admin", "--name=billing").toString();
  cluster.runCommand("links", "set-capacity", "500M", "clients", HTML_TAP);
  cluster.runCommand("links", "set-group", "peer", "clients", HTML_TAP);
  const starts = Array.from({ length: WEEK_COUNT }, (_, week) => START_SECONDS + week * WEEK_SECONDS);
  const requests = starts.map(
    (start) => `${start},${start + WEEK_SECONDS},10.0.0.1,192.0.2.1,50000,443,out,${50 * 125_000 * WEEK_SECONDS}`,
  );
  cluster.sendRecords("clients", "requests.csv", requests, UNTIL);
  cluster.sendRecords(
    HTML_TAP,
    "replies.csv",
    starts.map((start, week) => formatRecord(start, WEEK_SECONDS, 100 + 10 * week, 443)),
    UNTIL,
  );
  await cluster.waitForVersionCount(WEEK_COUNT * 168);
});

test("the capacity page gives the week in which a link reaches 80%, and a group's load without one link", async () => {
  await openPage("capacity");
  // 400 Mbit/s is the rate of the 31st week, which starts on 5 April.
  assert.match((await readColumn("Upgrades", "Reaches 80%"))[0], /^([5-9]|1[01]) Apr 2027$/);
  assert.deepEqual(await readColumn("If one link fails", "Load on the rest"), ["44.0%", "44.0%"]);
  await getRegion(`Weekly 95th percentile of ${HTML_TAP}`).getByText("Forecast").waitFor();
});

test("a comparison ranks the link and the application that grew first", async () => {
  await openPage("changes?week=2026-W45");
  assert.deepEqual(await readColumn("Links", "Change"), ["+10 Mbit/s", "0 bit/s"]);
  assert.equal((await readColumn("Applications", "Name"))[0], FORMULA_APPLICATION);
  await page.getByLabel("Baseline").fill("2026-W40");
  await getRegion("Change").getByText("+50 Mbit/s").waitFor();
  assert.match((await downloadExport("Export CSV")).text, /,50000000,/);
});

test("a contract is entered, its bill issued, and a correction becomes an adjustment", async () => {
  await openPage(`contracts?link=${LINK}`);
  await page.getByLabel("Admin token").fill(adminToken);
  const terms = {
    Currency: "USD",
    "Commit in Gbit/s": "0.1",
    "Price per Mbit/s and month": "20",
    "Tiers, as Gbit/s=price": "0.2=10",
  };
  await confirmForm("Save contract", terms);
  assert.deepEqual(await readColumn("Contracts", "Per Mbit/s and month"), ["20 USD, 10 above 200 Mbit/s"]);
  await clickLink("‹ Bills");
  await clickLink("2026-11");
  // November's last day, at 220 Mbit/s, is within the discarded 5%. 210 Mbit/s cost 200 * 20 + 10 * 10.
  await getRegion("Total").getByText("4,100.00 USD").waitFor();
  await confirmForm("Issue bill");
  await page.getByRole("heading", { name: "Bill 1 for" }).waitFor();

  cluster.sendRecords(HTML_TAP, "late.csv", [formatRecord(Date.UTC(2026, 10, 24) / 1000, 2 * 86_400, 5, 80)], UNTIL);
  await getRegion("Adjustments").getByText("50.00 USD", { exact: true }).waitFor();
  await getRegion("Adjustments").getByRole("link", { name: "24 Nov 2026, 00:00 to 26 Nov 2026, 00:00" }).waitFor();
  await clickLink("Adjustment 1");
  await getRegion("Total").getByText("Pending").waitFor();
  const { fileName, text } = await downloadExport("Export CSV");
  assert.match(fileName, /_adjustment-1_pending_/);
  assert.match(text, /,USD,4150.00,/);
  await clickLink("Show the bill as issued");
  await getRegion("Total").getByText("Issued").waitFor();
  await confirmForm("Issue adjustment");
  await getRegion("With adjustments").getByText("4,150.00 USD").waitFor();
  assert.match(await getRegion("Total").innerText(), /4,100.00 USD/);
  await openPage("bills");
  assert.deepEqual(await readColumn("Issued bills", "With adjustments"), ["4,150.00 USD"]);
});

test("a dispute shows both rates and the day that the peer lacks, and an unreadable file its cause", async () => {
  await openPage(`dispute?link=${LINK}`);
  /** @type {(rows: string[]) => Promise<void>} */
  const uploadRows = (rows) =>
    page
      .getByLabel("Peer's samples")
      .setInputFiles({ name: "peer.csv", mimeType: "text/csv", buffer: Buffer.from(rows.join("\n")) });
  await uploadRows(["no samples"]);
  await page.getByText("This page cannot be shown").waitFor();
  const indexes = Array.from({ length: 3 * 288 }, (_, index) => index).filter((index) => Math.floor(index / 288) !== 1);
  await uploadRows(["time,in_bps,out_bps", ...indexes.map((index) => `${START_SECONDS + index * 300},100500000,0`)]);
  await getRegion("Difference").getByText("+0.50%").waitFor();
  assert.deepEqual(await readColumn("Intervals that differ", "Period"), ["8 Sept 2026, 00:00 to 9 Sept 2026, 00:00"]);
  assert.match((await downloadExport("Export CSV")).text, /100500000/);

  const monthStart = Date.UTC(2026, 9, 1) / 1000;
  await uploadRows([
    "time,in_bps,out_bps",
    ...Array.from({ length: 30 * 288 }, (_, index) => `${monthStart + index * 300},1,0`),
  ]);
  await getRegion("Intervals that differ")
    .getByRole("row", { name: "31 Oct 2026, 00:00 to 1 Nov 2026, 00:00 The peer has no sample" })
    .waitFor();
  await page.getByLabel("Invoiced rate").fill("103.2");
  await page.getByText("Give a rate with its unit").waitFor();
  await page.getByLabel("Month").fill("2026-11");
  await page.getByText("no measured interval in common").waitFor();
  await uploadRows(["0".repeat(9 << 20)]);
  await page.getByText("The file exceeds 8 MiB").waitFor();
});

test("a capacity that was raised within the range is shown for each time", async () => {
  cluster.runCommand("links", "set-capacity", "1G", "clients", "--from=2026-11-16");
  await openPage("links?month=2026-11&link=clients");
  assert.match(
    await getRegion("Utilisation at the 95th percentile").innerText(),
    /10.0%.*500 Mbit\/s, then 1 Gbit\/s/s,
  );
  assert.match(await page.locator(".legend").innerText(), /Capacity 500 Mbit\/s\s+Capacity 1 Gbit\/s/);
});

test("a group that fails today comes first, and stays when a link is selected", async () => {
  cluster.runCommand("links", "set-capacity", "100M", "clients", "--from=2026-11-16");
  await openPage("capacity?history_start=2026-09-14");
  await clickLink("clients");
  await getRegion("Weekly 95th percentile of clients").waitFor();
  assert.match(await page.locator("main section tbody tr").first().innerText(), /220.0%\s+overloaded today/);
  await page.getByText("From the history of 14 Sept 2026").waitFor();
});

test("a row of a comparison leads to the same range and versions", async () => {
  const { as_of } = JSON.parse(
    cluster.runCommand("bills", "show", HTML_TAP, "--month=2026-11", "--format=json").toString(),
  ).charges;
  await openPage(`changes?day=2026-11-24&as_of=${as_of}`);
  await clickLink(HTML_TAP);
  assert.deepEqual(await readColumn("Totals", "Mean rate"), ["210 Mbit/s"]);
});

test("no page is wider than the window", async () => {
  await checkPageWidths([
    "capacity",
    "changes",
    "bills",
    `bill?link=${LINK}&period=2026-11`,
    `contracts?link=${LINK}`,
    "dispute",
  ]);
});

test("a link above the threshold is the most urgent without a trend", async () => {
  cluster.runCommand("links", "set-capacity", "52M", "clients", "--from=2026-11-16");
  await openPage("capacity?history_start=2026-11-16");
  assert.deepEqual(await readColumn("Upgrades", "Reaches 80%"), ["due now", "–", "–"]);
  await getRegion("Weekly 95th percentile of clients").waitFor();
});

test("the capacity chart has the future capacity from which the date follows", async () => {
  cluster.runCommand("links", "set-capacity", "2G", HTML_TAP, "--from=2027-02-01");
  await openPage(`capacity?link=${LINK}`);
  assert.match(await page.locator(".legend").innerText(), /Capacity 500 Mbit\/s.*Capacity 2 Gbit\/s\s+80%: 1.6 Gbit/s);
});

test("the peak utilisation has its own time after a change of capacity", async () => {
  await openPage("links?month=2026-11&link=clients");
  assert.match(await getRegion("Peak utilisation").innerText(), /96.2%\s+out, at 16 Nov 2026, 00:00/);
});
