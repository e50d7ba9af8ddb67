// Draws the frame around the current page, and redraws it when the route or the cluster changes.

import { createCaption, createGroup, createLink, createNotice } from "./dom.js";
import { createHealthNotices, health, pollStatus } from "./health.js";
import { exportView, isStale, loaded, loadPage } from "./loader.js";
import { findPage, PAGES } from "./pages.js";
import { buildPageUrl } from "./route.js";
import { createElement, render } from "./vendor/preact.js";

const EXPORT_FORMATS = { csv: "CSV", xlsx: "Excel" };

/** @returns {Child} */
function createHeader() {
  const page = findPage();
  const tabs = PAGES.filter(({ parent }) => !parent).map(({ name, title }) => {
    const current = name === (page.parent ?? page.name) ? "page" : undefined;
    return createElement("a", { class: "tab", href: buildPageUrl(name), "aria-current": current }, title);
  });
  const icon = createElement("img", { src: "icon.svg", alt: "", width: 24, height: 24 });
  const brand = createElement("span", { class: "brand" }, icon, "splitpath");
  return createElement("header", {}, brand, createElement("nav", { "aria-label": "Pages" }, tabs));
}

/** @type {(entry: [string, ApiRequest]) => Child[]} */
function createExportButtons([name, { parameters }]) {
  const formats = Object.entries(EXPORT_FORMATS).filter(([format]) => format === (parameters?.format ?? format));
  return formats.map(([format, title]) => {
    const onClick = () => exportView(name, format).then(drawFrame);
    return createElement("button", { class: "button", onClick }, `${name} ${title}`);
  });
}

/** @returns {void} */
function drawFrame() {
  const page = findPage();
  const { view, error, reloadError, exportError, isLoading, pageName } = loaded;
  const shown = error ? undefined : view;
  const heading = createGroup("", createElement("h1", {}, shown?.title ?? page.title), createCaption(shown?.subtitle));
  const createControls = view?.createControls ?? page.createControls;
  // The health notices explain a cluster that has published nothing.
  const isErrorExpected = page.needsReports && health.status?.published_until === null;
  const recoveryLinks = [
    createLink("Retry", location.hash || "#"),
    " · ",
    createLink("Reset the selection", `#${page.parent ?? page.name}`),
  ];
  const main = createElement(
    "main",
    { key: pageName, "aria-busy": isLoading },
    createHealthNotices(!page.showsStatus),
    createGroup("title", heading, shown?.actions, Object.entries(view?.exports ?? {}).map(createExportButtons)),
    createControls && createGroup("controls", createControls()),
    exportError && createNotice(`The export failed: ${exportError.message}`, "bad"),
    error && !isErrorExpected && createNotice(`This page cannot be shown: ${error.message}`, "bad", recoveryLinks),
    reloadError && createNotice(`This page may be outdated: ${reloadError.message}`, "bad"),
    shown?.content,
  );
  document.title = `${page.title} · splitpath`;
  render([createHeader(), main], document.body);
}

/** @returns {Promise<void>} */
async function showRoute() {
  const [previousPageName, savedScrollY] = [loaded.pageName, history.state?.scrollY];
  Object.assign(loaded, { isLoading: true, exportError: undefined });
  const load = loadPage();
  drawFrame();
  await load;
  drawFrame();
  if (savedScrollY !== undefined || loaded.pageName !== previousPageName) scrollTo(0, savedScrollY ?? 0);
}

// The browser would restore the position before the page's data has arrived.
history.scrollRestoration = "manual";
addEventListener("scrollend", () => loaded.isLoading || history.replaceState({ scrollY }, ""));
addEventListener("click", ({ target }) => {
  const link = target instanceof Element && target.closest("a");
  if (!link) return;
  history.replaceState({ scrollY }, "");
  // A link to the current route fires no "hashchange".
  if (link.hash === location.hash) showRoute();
});
addEventListener("hashchange", showRoute);
showRoute();
pollStatus(() => {
  drawFrame();
  if (isStale()) loadPage().then(drawFrame);
});
