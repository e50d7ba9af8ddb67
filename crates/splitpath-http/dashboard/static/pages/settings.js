// Capacities, groups and declared outages, and the forms that change them.

/** @import {Field} from "../fields.js" */
/** @import {FormInput} from "../form.js" */
import { encodeJson } from "../api.js";
import { createEffectTable, previewChange } from "../billing-change.js";
import { listEffectivePeriodColumns } from "../columns.js";
import { listOptions } from "../controls.js";
import { createCaption, createLink, createNotice, createSection, createTable } from "../dom.js";
import { listPeriodFields } from "../fields.js";
import { createForm, createTokenInput } from "../form.js";
import { formatExactRate } from "../format.js";
import { fetchLinks } from "../link-settings.js";
import { parseGigabits } from "../parse.js";
import { createTimeZoneSelect } from "../range.js";
import { buildPageUrl } from "../route.js";
import { formatInputTime, formatTime, formatZonedTime, getTimeZone } from "../time.js";

/**
 * `describeLoss` returns what the change ends or replaces, if anything. The user must confirm that, and any effect on bills.
 * @type {(settings: LinkSettings, title: string, action: string, fields: Field[], describeLoss?: (input: FormInput) => string | false) => Child}
 */
function createChangeForm({ version }, title, action, fields, describeLoss) {
  /** @type {import("../form.js").FormProperties["prepare"]} */
  const prepare = async (input) => {
    const { texts } = input;
    const { name, links, bits_per_second } = input.values;
    const parameters = { from: texts.from, to: texts.to, time_zone: getTimeZone(), expected_version: version };
    const body = encodeJson({ action, name, links, bits_per_second });
    const loss = describeLoss?.(input);
    const period = `from ${texts.from ?? "now"} ${texts.to ? `to ${texts.to}` : "on"}`.replaceAll("T", " ");
    const { outcome, request } = await previewChange({ path: "links/changes", method: "POST", parameters, body });
    const effect = [
      loss && createNotice(`This ${loss}, ${period} (${getTimeZone()}).`, "warning"),
      ...outcome.warnings.map((warning) => createNotice(warning, "warning")),
      outcome.effects.length > 0 && [
        createNotice("This changes bills.", "warning"),
        createEffectTable(outcome.effects),
      ],
    ];
    return { request, effect: effect.some(Boolean) && effect };
  };
  return createForm({ action: title, fields, prepare, version });
}

/** @type {(settings: LinkSettings, input: FormInput) => string | false} */
function describeReplacedCapacities({ history }, { texts, values }) {
  const { from, to } = texts;
  /** Without `from`, the capacity that applies now is not a later one. @type {(time: string) => boolean} */
  const isLater = (time) => (from ? formatInputTime(time) >= from : Date.parse(time) > Date.now());
  /** @type {(time: string | null) => boolean} */
  const isReplaced = (time) => time !== null && isLater(time) && !(to && formatInputTime(time) >= to);
  const links = /** @type {string[]} */ (values.links);
  const rows = history.filter((row) => row.kind === "capacity" && links.includes(row.name));
  const starts = new Set(rows.map((row) => `${row.name} ${row.period.from}`));
  const steps = rows.flatMap(({ name, period, capacity_bits_per_second: capacity }) => [
    isReplaced(period.from) && `${formatExactRate(capacity)} for ${name} from ${formatTime(period.from)}`,
    isReplaced(period.to) &&
      !starts.has(`${name} ${period.to}`) &&
      `no capacity for ${name} from ${formatTime(period.to)}`,
  ]);
  const replaced = steps.filter(Boolean).join("; ");
  const losses = [
    values.bits_per_second === 0 && `removes the capacity of ${texts.links}`,
    replaced && `replaces later entries (${replaced})`,
  ];
  return losses.filter(Boolean).join(" and ");
}

/** @type {(settings: LinkSettings, input: FormInput) => string | false} */
function describeReplacedMembers({ history }, { texts: { name, links } }) {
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
    ...listEffectivePeriodColumns((time) => formatZonedTime(time)),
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
        createChangeForm(
          settings,
          "Set capacity",
          "set_capacity",
          [linksField, capacityField, ...listPeriodFields(false)],
          (input) => describeReplacedCapacities(settings, input),
        ),
        createCaption("Without a time, a change applies from now, and a link's first capacity also covers the past."),
      ),
      createSection(
        "Groups",
        createHistoryTable(settings, "group", "Links"),
        createChangeForm(
          settings,
          "Set group",
          "set_group",
          [groupField, linksField, ...listPeriodFields(false)],
          (input) => describeReplacedMembers(settings, input),
        ),
        createChangeForm(
          settings,
          "Remove group",
          "remove_group",
          [{ ...groupField, options: [["", "Choose a group"], ...groupOptions] }, ...listPeriodFields(false)],
          ({ texts: { name } }) => `ends the group ${name} and the traffic that its contract bills`,
        ),
        createCaption("Without a time, a change applies from now, and a new group also covers the past."),
      ),
      createSection(
        "Declared outages",
        createHistoryTable(settings, "outage"),
        createChangeForm(settings, "Declare outage", "declare_outage", [linksField, ...listPeriodFields(true)]),
        createChangeForm(settings, "Cancel outage", "cancel_outage", [linksField, ...listPeriodFields(true)]),
        createCaption("In a declared outage, an interval without records is a sample of zero instead of missing data."),
      ),
    ],
  };
}
