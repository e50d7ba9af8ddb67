// The contracts of links and groups, and the form that changes one.

/** @import {Field} from "../form.js" */
import { encodeJson, fetchJson } from "../api.js";
import { EFFECTIVE_PERIOD_COLUMNS } from "../columns.js";
import { createParameterSelect, listOptions } from "../controls.js";
import { createCaption, createLink, createSection, createTable } from "../dom.js";
import { createForm, createTokenInput, listPeriodFields, submitChange } from "../form.js";
import { formatRate, parseGigabits } from "../format.js";
import { DIRECTION_RULES, fetchLinks, MISSING_RULES } from "../link-settings.js";
import { createTimeZoneSelect } from "../range.js";
import { buildPageUrl } from "../route.js";
import { getTimeZone } from "../time.js";
import { TIME_ZONES } from "../time-zones.js";

/** @type {(terms: ContractTerms) => string} */
export function describeMeasurement(terms) {
  const ratio = terms.max_ratio === null ? "" : `, ratio at most ${terms.max_ratio}`;
  return `percentile ${terms.percentile} of ${terms.direction_rule}, ${terms.framing_bytes} framing bytes per packet${ratio}`;
}

/** @type {(terms: ContractTerms) => string} */
function describePrices({ currency, price, tiers }) {
  return [
    `${price} ${currency}`,
    ...tiers.map((tier) => `${tier.price} above ${formatRate(tier.above_bits_per_second)}`),
  ].join(", ");
}

/** An empty field keeps the term, or takes the node's default. @type {(terms?: ContractTerms) => Field[]} */
function listTermFields(terms) {
  const tiers = terms?.tiers.map((tier) => `${tier.above_bits_per_second / 1e9}=${tier.price}`).join(", ");
  return [
    { name: "currency", title: "Currency", placeholder: "USD", required: true, defaultValue: terms?.currency },
    {
      name: "commit",
      title: "Commit in Gbit/s",
      required: true,
      defaultValue: `${(terms?.commit_bits_per_second ?? 0) / 1e9}`,
    },
    { name: "price", title: "Price per Mbit/s and month", required: true, defaultValue: terms?.price },
    { name: "tiers", title: "Tiers, as Gbit/s=price", placeholder: "100=0.30, 150=0.25", defaultValue: tiers },
    {
      name: "billing_day",
      title: "Billing day",
      type: "number",
      placeholder: "1",
      defaultValue: terms?.billing_day.toString(),
    },
    {
      name: "billing_zone",
      title: "Billing zone",
      options: listOptions([...new Set([terms?.billing_zone ?? "UTC", ...TIME_ZONES])]),
    },
    { name: "direction_rule", title: "Direction rule", options: DIRECTION_RULES, defaultValue: terms?.direction_rule },
    { name: "percentile", title: "Percentile", placeholder: "95", defaultValue: terms?.percentile },
    {
      name: "framing_bytes",
      title: "Framing bytes per packet",
      type: "number",
      placeholder: "0",
      defaultValue: terms?.framing_bytes.toString(),
    },
    { name: "missing", title: "Unmeasured intervals", options: MISSING_RULES, defaultValue: terms?.missing },
    { name: "max_ratio", title: "Peering ratio limit", placeholder: "none", defaultValue: terms?.max_ratio ?? "" },
  ];
}

/** @type {(text: string) => ContractTerms["tiers"][0]} */
function parseTier(text) {
  const parts = text.split("=").map((part) => part.trim());
  if (parts.length !== 2) throw new Error(`tier "${text}" is not of the form 100=0.30`);
  return { above_bits_per_second: parseGigabits(parts[0]), price: parts[1] };
}

/** @type {(link: string, terms?: ContractTerms) => Child} */
function createEditor(link, terms) {
  /** @type {(values: Record<string, string>) => ApiRequest} */
  const buildRequest = ({ from, to }) => ({
    path: `contracts/${encodeURIComponent(link)}`,
    parameters: { from, to, time_zone: getTimeZone() },
  });
  /** @type {(values: Record<string, string>) => Promise<Child>} */
  const saveTerms = async ({ from, to, commit, tiers, billing_day, framing_bytes, max_ratio = "0", ...text }) => {
    const change = {
      ...text,
      max_ratio,
      commit_bits_per_second: parseGigabits(commit),
      tiers: tiers?.split(",").map(parseTier) ?? [],
      billing_day: billing_day && Number(billing_day),
      framing_bytes: framing_bytes && Number(framing_bytes),
    };
    return submitChange({ ...buildRequest({ from, to }), method: "PUT", body: encodeJson(change) });
  };
  /** @type {(values: Record<string, string>) => Promise<Child>} */
  const endContract = (values) => submitChange({ ...buildRequest(values), method: "DELETE" });
  return createSection(
    `Terms of ${link}`,
    createForm({
      key: `terms ${link}`,
      action: "Save contract",
      fields: [...listTermFields(terms), ...listPeriodFields(false)],
      submit: saveTerms,
    }),
    terms && createForm({ action: "End contract", fields: listPeriodFields(false), submit: endContract }),
    createCaption("Without a time, a change applies from now, and a first contract also covers the past."),
  );
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadContracts({ link }) {
  /** @type {{contracts: DatedContract[]}} */
  const { contracts } = await fetchJson("contracts", { link });
  const { options } = await fetchLinks();
  const table = createTable(contracts, [
    {
      title: "Link or group",
      isText: true,
      render: (row) => createLink(row.link, buildPageUrl("contracts", { link: row.link })),
    },
    ...EFFECTIVE_PERIOD_COLUMNS,
    { title: "Commit", render: ({ terms }) => formatRate(terms.commit_bits_per_second) },
    { title: "Per Mbit/s and month", isText: true, render: ({ terms }) => describePrices(terms) },
    { title: "Billing day", isText: true, render: ({ terms }) => `${terms.billing_day}, ${terms.billing_zone}` },
    { title: "Measurement", isText: true, render: ({ terms }) => describeMeasurement(terms) },
  ]);
  return {
    title: "Contracts",
    subtitle: "Select a link or group to add or change its contract.",
    actions: createLink("‹ Bills", buildPageUrl("bills", { link }), "button"),
    exports: { Export: { path: "contracts", parameters: { link } } },
    createControls: () => [
      createParameterSelect("Link or group", "link", [["", "All links"], ...options]),
      createTimeZoneSelect(),
      createTokenInput(),
    ],
    content: [
      createSection("Contracts", contracts.length > 0 ? table : createCaption("None.")),
      link && createEditor(link, contracts.at(-1)?.terms),
    ],
  };
}
