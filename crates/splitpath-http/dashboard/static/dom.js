// Builders of page elements. Strings become text nodes and are never parsed as HTML.

import { buildApiUrl } from "./api.js";
import { changeParameters, getRoute } from "./route.js";

/** @type {<T extends Element>(element: T, attributes: QueryParameters, children: Child[]) => T} */
export function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== null && value !== undefined) element.setAttribute(name, String(value));
  }
  element.replaceChildren(...children.filter((child) => child !== null && child !== false));
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {QueryParameters} attributes
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/** @type {(className: string, ...children: Child[]) => HTMLElement} */
export function createGroup(className, ...children) {
  return createElement("div", { class: className }, ...children);
}

/** @type {(text: string) => HTMLElement} */
export function createCaption(text) {
  return createElement("p", { class: "muted" }, text);
}

/** @type {(title: string, subtitle: string, ...actions: Child[]) => HTMLElement} */
export function createTitle(title, subtitle, ...actions) {
  return createGroup("title", createGroup("", createElement("h1", {}, title), createCaption(subtitle)), ...actions);
}

/** @type {(title: string, ...children: Child[]) => HTMLElement} */
export function createSection(title, ...children) {
  return createElement("section", { "aria-label": title }, createElement("h2", {}, title), ...children);
}

/** @type {(figures: [title: string, value: string, detail: string][]) => HTMLElement} */
export function createFigures(figures) {
  const sections = figures.map(([title, value, detail]) =>
    createElement(
      "section",
      { "aria-label": title },
      createGroup("muted", title),
      createGroup("figure-value", value),
      createGroup("muted", detail),
    ),
  );
  return createGroup("figures", ...sections);
}

/** @typedef {"" | "good" | "warning" | "bad"} Severity */

/** @type {(text: string, severity: Severity) => HTMLElement} */
export function createNotice(text, severity) {
  return createElement("p", { class: `notice ${severity}`, role: severity === "bad" ? "alert" : "note" }, text);
}

/** @type {(text: string, severity: Severity) => HTMLElement} */
export function createBadge(text, severity) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

/** @type {(color: string, name: Child) => HTMLElement} */
export function createLegendEntry(color, name) {
  const swatch = createElement("span", { class: "swatch" });
  swatch.style.background = color;
  return createElement("span", {}, swatch, name);
}

/** @type {(segments: {percent: number, color: string, title?: string}[]) => HTMLElement} */
export function createBar(segments) {
  const parts = segments.map(({ percent, color, title }) => {
    const part = createElement("span", { title });
    Object.assign(part.style, { width: `${percent}%`, background: color });
    return part;
  });
  return createGroup("bar", ...parts);
}

/**
 * @template Row
 * @typedef {{title: string, render: (row: Row) => Child, isText?: boolean, total?: string}} Column
 */

/** @type {<Row>(rows: Row[], columns: Column<Row>[], isSelected?: (row: Row) => boolean) => HTMLElement} */
export function createTable(rows, columns, isSelected = () => false) {
  /** @type {(tag: "th" | "td", className: string, getContent: (column: (typeof columns)[0]) => Child) => HTMLElement} */
  const createRow = (tag, className, getContent) => {
    const cells = columns.map((column) =>
      createElement(tag, { class: column.isText ? "" : "number" }, getContent(column)),
    );
    return createElement("tr", { class: className }, ...cells);
  };
  const body = rows.map((row) => createRow("td", isSelected(row) ? "selected" : "", (column) => column.render(row)));
  const hasTotal = columns.some((column) => column.total);
  return createElement(
    "table",
    {},
    createElement(
      "thead",
      {},
      createRow("th", "", (column) => column.title),
    ),
    createElement("tbody", {}, ...body),
    hasTotal &&
      createElement(
        "tfoot",
        {},
        createRow("td", "total", (column) => column.total ?? ""),
      ),
  );
}

/** @typedef {[value: string, text: string][]} SelectOptions */

/** @type {(title: string, options: SelectOptions, value: string, onChange: (value: string) => void) => HTMLElement} */
export function createSelect(title, options, value, onChange) {
  const listed = options.some(([option]) => option === value) ? options : [...options, [value, value]];
  const select = createElement(
    "select",
    { "aria-label": title },
    ...listed.map(([value, text]) => new Option(text, value)),
  );
  select.value = value;
  select.addEventListener("change", () => onChange(select.value));
  return createElement("label", {}, title, select);
}

/**
 * Returns a control that edits the route parameter `name`. The first option is the default.
 * @type {(title: string, name: string, options: SelectOptions) => HTMLElement}
 */
export function createParameterSelect(title, name, options) {
  const value = getRoute().parameters[name] ?? options[0][0];
  return createSelect(title, options, value, (selected) => changeParameters({ [name]: selected }));
}

/** @type {(values: string[]) => SelectOptions} */
export function listOptions(values) {
  return values.map((value) => [value, value]);
}

/** @type {(text: string, href: string) => HTMLElement} */
export function createButtonLink(text, href) {
  return createElement("a", { class: "button", href }, text);
}

/** @type {(path: string, parameters: QueryParameters) => HTMLElement[]} */
export function createExportLinks(path, parameters) {
  return [
    createButtonLink("Export CSV", buildApiUrl(path, { ...parameters, format: "csv" })),
    createButtonLink("Export Excel", buildApiUrl(path, { ...parameters, format: "xlsx" })),
  ];
}
