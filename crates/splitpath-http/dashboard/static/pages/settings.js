// Capacities, groups and declared outages, and the forms that change them.

/** @import {Field} from "../form.js" */
import { encodeJson } from "../api.js";
import { listEffectivePeriodColumns } from "../columns.js";
import { listOptions } from "../controls.js";
import { createCaption, createLink, createNotice, createSection, createTable } from "../dom.js";
import { createForm, createTokenInput, listPeriodFields } from "../form.js";
import { formatExactRate } from "../format.js";
import { fetchLinks } from "../link-settings.js";
import { parseGigabits } from "../parse.js";
import { createTimeZoneSelect } from "../range.js";
import { buildPageUrl } from "../route.js";
import { formatTime, getTimeZone } from "../time.js";

/**
 * `describeLoss` returns what the change ends or replaces, if anything. The user must confirm that.
 * @type {(title: string, action: string, fields: Field[], describeLoss?: (texts: Record<string, string>) => string | false) => Child}
 */
function createChangeForm(title, action, fields, describeLoss) {
  /** @type {import("../form.js").FormProperties["prepare"]} */
  const prepare = async ({ texts, values: { name, links, bits_per_second } }) => {
    const parameters = { from: texts.from, to: texts.to, time_zone: getTimeZone() };
    const body = encodeJson({ action, name, links, bits_per_second });
    const loss = describeLoss?.(texts);
    const period = `from ${texts.from ?? "now"} ${texts.to ? `to ${texts.to}` : "on"}`.replaceAll("T", " ");
    return {
      request: { path: "links/changes", method: "POST", parameters, body },
      effect: loss && createNotice(`This ${loss}, ${period} (${getTimeZone()}).`, "warning"),
    };
  };
  return createForm({ action: title, fields, prepare });
}

/** @type {(settings: LinkSettings, texts: Record<string, string>) => string | false} */
function describeReplacedMembers({ history }, { name, links }) {
  const rows = history.filter((row) => row.kind === "group" && row.name === name);
  const members = rows.map((row) => row.links?.join(", ")).join(", then ");
  return rows.length > 0 && `replaces the members of the existing group ${name} (${members}) with ${links}`;
}

/** @type {(settings: LinkSettings, kind: string, valueTitle?: string) => Child} */
function createHistoryTable({ history }, kind, valueTitle = "") {
  const rows = history.filter((row) => row.kind === kind);
  if (rows.length === 0) return createCaption("None.");
  return createTable(rows, [
    { title: "Name", isText: true, render: (row) => row.name },
    {
      title: valueTitle,
      isText: true,
      render: (row) => (kind === "capacity" ? formatExactRate(row.capacity_bits_per_second) : row.links?.join(", ")),
    },
    ...listEffectivePeriodColumns((time) => formatTime(time)),
  ]);
}

/** @returns {Promise<View>} */
export async function loadSettings() {
  const { settings, links } = await fetchLinks();
  /** @type {Field} */
  const linksField = {
    name: "links",
    parse: (text) => text.split(",").map((link) => link.trim()),
    title: "Links",
    placeholder: links.slice(0, 2).join(", "),
    required: true,
  };
  const capacityField = { name: "bits_per_second", parse: parseGigabits, title: "Gbit/s", required: true };
  const groupField = { name: "name", title: "Group", required: true };
  const groupOptions = listOptions(Object.keys(settings.groups));
  return {
    title: "Settings",
    subtitle: `Version ${settings.version} of the links. A change needs a token from: splitpath credential token --role admin --name NAME`,
    actions: createLink("Edit contracts", buildPageUrl("contracts"), "button"),
    createControls: () => [createTokenInput(), createTimeZoneSelect()],
    content: [
      createSection(
        "Capacities",
        createHistoryTable(settings, "capacity", "Capacity"),
        createChangeForm("Set capacity", "set_capacity", [linksField, capacityField, ...listPeriodFields(false)]),
        createCaption("Without a time, a change applies from now, and a link's first capacity also covers the past."),
      ),
      createSection(
        "Groups",
        createHistoryTable(settings, "group", "Links"),
        createChangeForm("Set group", "set_group", [groupField, linksField, ...listPeriodFields(false)], (texts) =>
          describeReplacedMembers(settings, texts),
        ),
        createChangeForm(
          "Remove group",
          "remove_group",
          [{ ...groupField, options: [["", "Choose a group"], ...groupOptions] }, ...listPeriodFields(false)],
          ({ name }) => `ends the group ${name} and the traffic that its contract bills`,
        ),
        createCaption("Without a time, a change applies from now, and a new group also covers the past."),
      ),
      createSection(
        "Declared outages",
        createHistoryTable(settings, "outage"),
        createChangeForm("Declare outage", "declare_outage", [linksField, ...listPeriodFields(true)]),
        createChangeForm("Cancel outage", "cancel_outage", [linksField, ...listPeriodFields(true)]),
        createCaption("In a declared outage, an interval without records is a sample of zero instead of missing data."),
      ),
    ],
  };
}
