// Capacities, groups and declared outages, and the forms that change them.

/** @import {Field} from "../form.js" */
import { encodeJson } from "../api.js";
import { EFFECTIVE_PERIOD_COLUMNS } from "../columns.js";
import { listOptions } from "../controls.js";
import { createCaption, createLink, createSection, createTable } from "../dom.js";
import { createForm, createTokenInput, listPeriodFields, submitChange } from "../form.js";
import { formatRate, parseGigabits } from "../format.js";
import { fetchLinks } from "../link-settings.js";
import { createTimeZoneSelect } from "../range.js";
import { buildPageUrl } from "../route.js";
import { getTimeZone } from "../time.js";

/** @type {(title: string, action: string, fields: Field[]) => Child} */
function createChangeForm(title, action, fields) {
  /** @type {(values: Record<string, string>) => Promise<Child>} */
  const submit = async ({ from, to, name, links, gigabits }) => {
    const change = {
      action,
      name,
      links: links?.split(",").map((link) => link.trim()),
      bits_per_second: gigabits && parseGigabits(gigabits),
    };
    const parameters = { from, to, time_zone: getTimeZone() };
    return submitChange({ path: "links/changes", method: "POST", parameters, body: encodeJson(change) });
  };
  return createForm({ action: title, fields, submit });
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
      render: (row) => (kind === "capacity" ? formatRate(row.capacity_bits_per_second) : row.links?.join(", ")),
    },
    ...EFFECTIVE_PERIOD_COLUMNS,
  ]);
}

/** @returns {Promise<View>} */
export async function loadSettings() {
  const { settings, links } = await fetchLinks();
  const linksField = { name: "links", title: "Links", placeholder: links.slice(0, 2).join(", "), required: true };
  const capacityField = { name: "gigabits", title: "Gbit/s", required: true };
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
        createChangeForm("Set group", "set_group", [groupField, linksField, ...listPeriodFields(false)]),
        groupOptions.length > 0 &&
          createChangeForm("Remove group", "remove_group", [
            { ...groupField, options: groupOptions },
            ...listPeriodFields(false),
          ]),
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
