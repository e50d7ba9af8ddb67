// What the pages show and export, against a real cluster. The tests run in order.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  checkPageWidths,
  clickButton,
  clickLink,
  cluster,
  downloadExport,
  getRegion,
  openPage,
  page,
  previewForm,
  readColumn,
  submitForm,
  sumColumn,
} from "./browser.js";
import {
  FIRST_HOUR,
  FORMULA_APPLICATION,
  HTML_LABEL,
  HTML_TAP,
  LARGE_BYTES,
  LATE_BYTES,
  TOTAL_BYTES,
} from "./cluster.js";

before(() => cluster.startNodes());

test("every page renders before anything is published", async () => {
  for (const fragment of ["traffic", "live", "links", "hours", "cluster"]) {
    await openPage(fragment);
    await page.getByText(/No tap has sent records yet.*splitpath tap/).waitFor();
    assert.doesNotMatch(await page.locator("main").innerText(), /cannot be shown|Incomplete|bit\/s|0 links/);
  }
  await cluster.publishHours();
});

test("every grouping shows the exact total, above 2^64", async () => {
  for (const dimension of ["label", "application", "link", "direction"]) {
    await openPage(`traffic?group_by=${dimension}`);
    assert.equal(await sumColumn("Totals", "Bytes"), TOTAL_BYTES);
    assert.ok((await page.locator("tfoot").innerText()).includes(TOTAL_BYTES.toLocaleString("en-US")));
    await page.locator(".chart [role=img]").press("Home");
    await page.locator(".tooltip").waitFor();
    assert.equal(await page.locator(".tooltip .swatch").count(), 2);
  }
});

test("a label drills down to applications and links, and exports that view", async () => {
  await openPage("traffic");
  await page.locator(".chart .u-over").hover({ position: { x: 5, y: 100 } });
  assert.ok((await page.locator(".tooltip").innerText()).includes(HTML_LABEL));
  await clickLink(HTML_LABEL);
  await clickLink(FORMULA_APPLICATION);
  assert.deepEqual(await readColumn("Totals", "Link"), [HTML_TAP, "clients"]);
  assert.ok((await downloadExport("Export CSV")).text.includes(`,${2n * LARGE_BYTES + LATE_BYTES},`));
});

test("the period and the time zone select the range, which names its unpublished hours", async () => {
  await openPage("traffic");
  await page.getByLabel("Period").selectOption("Week");
  await page.getByText("Incomplete: 156 hours from 4 Jan 2027, 12:00 on").waitFor();
  await page.getByLabel("Time zone").selectOption("Asia/Shanghai");
  await page.getByText("Incomplete: 148 hours from 4 Jan 2027, 20:00 on").waitFor();
  await openPage("traffic?month=2027-13");
  assert.match(await page.getByRole("alert").last().innerText(), /"2027-13" is not a month/);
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

test("the export of one link's statement names no other link", async () => {
  await openPage("links");
  await clickLink("clients");
  for (const buttonName of ["Export CSV", "5-minute CSV"]) {
    const { fileName, text } = await downloadExport(buttonName);
    assert.match(fileName, /clients.*2027/);
    assert.match(text, /,(101|404),/);
    for (const other of [HTML_TAP, "peer", String(LARGE_BYTES)]) assert.ok(!text.includes(other), text);
  }
});

test("the utilisation follows the direction rule", async () => {
  await openPage(`links?link=peer&direction_rule=in`);
  assert.doesNotMatch(await getRegion("Utilisation at the 95th percentile").innerText(), /\n0\.0%/);
  await page.getByLabel("Direction rule").selectOption("Out only");
  await getRegion("Utilisation at the 95th percentile").getByText("0.0%", { exact: true }).waitFor();
});

test("a range without samples shows no rate", async () => {
  await openPage("links?day=2027-01-06");
  assert.doesNotMatch(await page.locator("main > :not(.notice)").allInnerTexts().then(String), /bit\/s/);
});

test("a bookmark keeps its versions, and one of an unknown group is an error", async () => {
  const { range } = JSON.parse(cluster.runCommand("traffic", "--format=json").toString());
  await openPage(`traffic?as_of=${range.as_of - 1}`);
  await page.getByText("This view is fixed to publication").waitFor();
  assert.equal(await sumColumn("Totals", "Bytes"), TOTAL_BYTES - LATE_BYTES);
  await openPage(`hours?as_of=${range.as_of - 1}`);
  assert.equal(await sumColumn("Published hours", "Bytes"), TOTAL_BYTES - LATE_BYTES);
  await openPage("links?link=removed");
  await page.getByText(/This page cannot be shown.*removed/).waitFor();
});

test("an hour exports its tap counters and its diff, compares forwards, and links to no unpublished hour", async () => {
  await openPage(`hour?hour=${FIRST_HOUR}&version=1`);
  assert.match((await downloadExport("Tap counters CSV")).text, /clients,303,/);
  await clickLink("Compare");
  await getRegion("Changes from version 1 to version 2").waitFor();
  assert.ok((await downloadExport("Changes CSV")).text.includes(String(LATE_BYTES)));
  await clickLink("Next hour");
  await page.getByText("Hour from 4 Jan 2027, 11:00").waitFor();
  assert.equal(await page.getByText("Next hour").count(), 0);
});

test("the list of hours names those without records", async () => {
  await openPage("hours?day=2027-01-04");
  assert.equal((await readColumn("Published hours", "Version")).at(-1), "10 hours without records");
});

test("a change of the settings needs an admin token", async () => {
  await openPage("settings");
  const values = { Links: "clients", "Gbit/s": "999.9", "From (optional)": "2027-01-04T11:00" };
  await (await submitForm("Set capacity", values)).getByText(/failed: .*credential token --role admin/).waitFor();
  await page.getByLabel("Admin token").fill("wrong");
  await (await submitForm("Set capacity", values)).getByText(/unknown or revoked.*--role admin/).waitFor();
  const token = cluster.runCommand("credential", "token", "--role=admin", "--name=planner").toString();
  await page.getByLabel("Admin token").fill(token);
  await submitForm("Set capacity", values);
  await getRegion("Capacities").getByRole("row", { name: "clients 999.9 Gbit/s 4 Jan 2027, 11:00" }).waitFor();
  await submitForm("Set group", { Group: "single", Links: "clients" });
  await getRegion("Groups").getByRole("cell", { name: "single" }).waitFor();
  await openPage("links");
  assert.ok((await readColumn("95th percentile statement", "Link or group")).includes("single 1 link"));
});

test("a group is replaced or removed only after a confirmation, and its past stays selectable", async () => {
  await openPage("settings");
  await page
    .getByLabel("Admin token")
    .fill(cluster.runCommand("credential", "token", "--role=admin", "--name=groups").toString());
  assert.match(
    await (await previewForm("Set group", { Group: "peer", Links: "clients" })).innerText(),
    /existing group peer/,
  );
  await clickButton("Cancel");
  const form = page.getByRole("form", { name: "Remove group" });
  await form.getByLabel("Group").selectOption("peer");
  await form.getByLabel("From (optional)").fill("2027-01-05T00:00");
  await form.getByRole("button").dblclick({ delay: 200 });
  await page.getByRole("button", { name: "Confirm" }).dblclick({ delay: 200 });
  await form.getByRole("option", { name: "peer" }).waitFor({ state: "detached" });
  assert.deepEqual(JSON.parse(cluster.runCommand("links", "list", "--format=json").toString()).groups, {
    single: ["clients"],
  });
  await openPage("links");
  await page.getByLabel("Link or group").selectOption("peer");
  await page.getByRole("heading", { name: "Statement of peer" }).waitFor();
});

test("a refused request is sent once", async () => {
  await openPage("traffic?link=missing");
  /** @type {string[]} */
  const paths = [];
  await page.waitForRequest((request) => paths.push(new URL(request.url()).pathname) === 5);
  // The first status can arrive after the page's request, and then counts as a change of the data.
  assert.deepEqual(paths.slice(3), ["/api/v1/status", "/api/v1/status"]);
});

test("a long reason wraps, and leaves the other columns in view", async () => {
  const range = [`--from=${FIRST_HOUR}`, "--to=2027-01-04T10:05:00Z"];
  cluster.runCommand(
    "records",
    "withdraw",
    "--tap=clients",
    ...range,
    `--reason=${"wrong file ".repeat(10)}`,
    "--confirm",
  );
  await cluster.waitForVersionCount(4);
  await openPage("hours");
  const table = getRegion("Published hours").locator(".table", { hasText: "wrong file" });
  assert.equal(await table.evaluate((element) => element.scrollWidth - element.clientWidth), 0);
});

test("no page is wider than the window", async () => {
  await checkPageWidths(["traffic", "links", "hours", `hour?hour=${FIRST_HOUR}`, "cluster", "settings"]);
});
