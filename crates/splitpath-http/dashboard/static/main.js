// Renders the page that the URL fragment names.

import { createButtonLink, createElement, createGroup, createNotice, fillElement } from "./dom.js";
import { renderCluster } from "./pages/cluster.js";
import { renderHour } from "./pages/hour.js";
import { renderHours } from "./pages/hours.js";
import { renderLinks } from "./pages/links.js";
import { renderTraffic } from "./pages/traffic.js";
import { buildPageUrl, getRoute } from "./route.js";

const PAGES = [
  { name: "traffic", title: "Traffic", render: renderTraffic },
  { name: "links", title: "Links and billing", render: renderLinks },
  { name: "hours", title: "Hourly reports", render: renderHours },
  { name: "hour", title: "Hourly report", render: renderHour, parent: "hours" },
  { name: "cluster", title: "Cluster health", render: renderCluster, refreshMs: 5000 },
];

const [main] = document.getElementsByTagName("main");
const [navigation] = document.getElementsByTagName("nav");
/** Identifies the newest rendering, so that a slow response cannot replace a later page. */
let renderCount = 0;

/** @returns {Promise<void>} */
async function renderPage() {
  const renderNumber = ++renderCount;
  const route = getRoute();
  const page = PAGES.find(({ name }) => name === route.page) ?? PAGES[0];
  const tabs = PAGES.filter(({ parent }) => !parent).map(({ name, title }) => {
    const isCurrent = name === (page.parent ?? page.name);
    return createElement(
      "a",
      { class: "tab", href: buildPageUrl(name), "aria-current": isCurrent ? "page" : null },
      title,
    );
  });
  navigation.replaceChildren(...tabs);
  document.title = `${page.title} · splitpath`;
  const children = await page
    .render(route.parameters)
    .catch((error) => [
      createNotice(`This page cannot be shown: ${error.message}`, "bad"),
      createGroup("controls", createButtonLink("Reset the selection", `#${page.parent ?? page.name}`)),
    ]);
  if (renderNumber !== renderCount) return;
  const focusedLabel = document.activeElement?.ariaLabel;
  if (main.dataset.page !== page.name) scrollTo(0, 0);
  fillElement(main, { "aria-busy": "false", "data-page": page.name }, children);
  [...main.getElementsByTagName("select")].find((select) => select.ariaLabel === focusedLabel)?.focus();
  if (page.refreshMs) setTimeout(() => renderNumber === renderCount && renderPage(), page.refreshMs);
}

addEventListener("hashchange", () => {
  main.ariaBusy = "true";
  renderPage();
});
renderPage();
