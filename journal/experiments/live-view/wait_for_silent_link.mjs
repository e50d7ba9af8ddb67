// Prints when an open live page first shows a silent link, and saves screenshots in the temporary directory.
// Usage, from the repository's root: node wait_for_silent_link.mjs HTTP_ADDRESS CUT_TIME_SECONDS

import { createRequire } from "node:module";
import { tmpdir } from "node:os";

const { chromium } = createRequire(`${process.cwd()}/crates/splitpath-http/dashboard/`)("playwright-core");
const [address, cutTime] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
const page = await browser.newPage({ viewport: { width: 1280, height: 1300 } });
await page.goto(`http://${address}/#live`);
await page.getByText("Silent", { exact: true }).waitFor({ timeout: 300_000 });
console.log(`the page showed the silent link ${Math.round(Date.now() / 1000 - Number(cutTime))} s after the cut`);
await page.screenshot({ path: `${tmpdir()}/silent-1280.png` });
await page.setViewportSize({ width: 390, height: 2000 });
await page.screenshot({ path: `${tmpdir()}/silent-390.png` });
await browser.close();
