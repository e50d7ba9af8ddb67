// The contracts of links and groups, and the form that changes one.

/** @import {Field} from "../fields.js" */
/** @import {FormInput, PreparedChange} from "../form.js" */
import { encodeJson, fetchJson } from "../api.js";
import { prepareBillingChange } from "../billing-change.js";
import { listEffectivePeriodColumns } from "../columns.js";
import { createParameterSelect, listOptions } from "../controls.js";
import { createCaption, createLink, createNotice, createSection, createTable } from "../dom.js";
import { listPeriodFields } from "../fields.js";
import { createForm, createTokenInput } from "../form.js";
import { formatExactRate } from "../format.js";
import { DIRECTION_RULES, fetchLinks, MISSING_RULES } from "../link-settings.js";
import { parseDecimal, parseGigabits, parseInteger } from "../parse.js";
import { buildPageUrl } from "../route.js";
import { billingZones, formatInputTime, formatZonedTime } from "../time.js";
import { TIME_ZONES } from "../time-zones.js";

/** What an emptied field sets its term to. @type {Record<string, unknown>} */
const EMPTY_VALUES = { tiers: [], max_ratio: "0", billing_day: 1, percentile: "95", framing_bytes: 0 };

/** @type {(terms: ContractTerms) => string} */
export function describeMeasurement(terms) {
  const ratio = terms.max_ratio === null ? "" : `, ratio at most ${terms.max_ratio}`;
  return `percentile ${terms.percentile} of ${terms.direction_rule}, ${terms.framing_bytes} framing bytes per packet${ratio}`;
}

/** @type {(terms: ContractTerms) => string} */
function describePrices({ currency, price, tiers }) {
  return [
    `${price} ${currency}`,
    ...tiers.map((tier) => `${tier.price} above ${formatExactRate(tier.above_bits_per_second)}`),
  ].join(", ");
}

/** @type {(terms?: ContractTerms) => Field[]} */
function listTermFields(terms) {
  const tiers = terms?.tiers.map((tier) => `${tier.above_bits_per_second / 1e9}=${tier.price}`).join(", ");
  return [
    { name: "currency", title: "Currency", placeholder: "USD", required: true, defaultValue: terms?.currency },
    {
      name: "commit_bits_per_second",
      parse: parseGigabits,
      title: "Commit in Gbit/s",
      required: true,
      defaultValue: `${(terms?.commit_bits_per_second ?? 0) / 1e9}`,
    },
    {
      name: "price",
      parse: parseDecimal,
      title: "Price per Mbit/s and month",
      required: true,
      defaultValue: terms?.price,
    },
    {
      name: "tiers",
      parse: parseTiers,
      title: "Tiers, as Gbit/s=price",
      placeholder: "100=0.30, 150=0.25",
      defaultValue: tiers,
    },
    {
      name: "billing_day",
      parse: (text) => parseInteger(text, 1, 31),
      title: "Billing day",
      type: "number",
      placeholder: "1",
      defaultValue: terms?.billing_day.toString(),
    },
    {
      name: "billing_zone",
      title: "Billing zone",
      options: listOptions([...new Set([...TIME_ZONES, terms?.billing_zone ?? "UTC"])]),
      defaultValue: terms?.billing_zone,
    },
    { name: "direction_rule", title: "Direction rule", options: DIRECTION_RULES, defaultValue: terms?.direction_rule },
    {
      name: "percentile",
      parse: (text) => parseDecimal(text.replace(/\s*(%|th)$/, "")),
      title: "Percentile",
      placeholder: "95",
      defaultValue: terms?.percentile,
    },
    {
      name: "framing_bytes",
      parse: (text) => parseInteger(text, 0, 200),
      title: "Framing bytes per packet",
      type: "number",
      placeholder: "0",
      defaultValue: terms?.framing_bytes.toString(),
    },
    { name: "missing", title: "Unmeasured intervals", options: MISSING_RULES, defaultValue: terms?.missing },
    {
      name: "max_ratio",
      parse: (text) => parseDecimal(text.replace(/\s*:\s*1$/, "")),
      title: "Peering ratio limit",
      placeholder: "none",
      defaultValue: terms?.max_ratio ?? "",
    },
  ];
}

/** @type {(text: string) => ContractTerms["tiers"]} */
function parseTiers(text) {
  // A comma separates tiers only before a space, or between a price and the next rate. Any other is a decimal comma.
  return text.split(/;|,\s|(?<==[\d.]+),(?=[\d.]+G?=)/).map((tier) => {
    const parts = tier.split("=").map((part) => part.trim());
    if (parts.length !== 2) throw new Error(`Tier "${tier.trim()}" is not of the form 100=0.30.`);
    return { above_bits_per_second: parseGigabits(parts[0]), price: parseDecimal(parts[1]) };
  });
}

/** @type {(contracts: DatedContract[]) => Child} */
function createContractTable(contracts) {
  /** @type {(time: string, row: DatedContract) => string} */
  const formatBound = (time, { terms }) => formatZonedTime(time, terms.billing_zone);
  const table = createTable(contracts, [
    {
      title: "Link or group",
      isText: true,
      render: (row) => createLink(row.link, buildPageUrl("contracts", { link: row.link })),
    },
    ...listEffectivePeriodColumns(formatBound),
    { title: "Commit", render: ({ terms }) => formatExactRate(terms.commit_bits_per_second) },
    { title: "Per Mbit/s and month", isText: true, render: ({ terms }) => describePrices(terms) },
    { title: "Billing day", isText: true, render: ({ terms }) => `${terms.billing_day}, ${terms.billing_zone}` },
    { title: "Measurement", isText: true, render: ({ terms }) => describeMeasurement(terms) },
  ]);
  return contracts.length > 0 ? table : createCaption("No contract.");
}

/** `from` is a local time in the billing zone. @type {(contract: DatedContract, from?: string) => boolean} */
function hasEndedAt({ period }, from = formatInputTime(new Date().toISOString())) {
  return period.to !== null && formatInputTime(period.to) <= from;
}

/** Returns the terms that apply now, or else the last or first ones. @type {(contracts: DatedContract[]) => ContractTerms | undefined} */
function findNearestTerms(contracts) {
  return (contracts.findLast(({ period }) => !period.from || Date.parse(period.from) <= Date.now()) ?? contracts.at(0))
    ?.terms;
}

/** `terms` fill the fields. @type {(link: string, terms: ContractTerms | undefined, contracts: DatedContract[], version: string) => Child} */
function createEditor(link, terms, contracts, version) {
  /** Without a zone, the node reads the times in the billing zone. @type {(texts: Record<string, string>, request: Omit<ApiRequest, "path">) => Promise<PreparedChange>} */
  const prepareChange = ({ from, to }, request) =>
    prepareBillingChange(
      {
        path: `contracts/${encodeURIComponent(link)}`,
        parameters: { from, to, expected_version: version },
        ...request,
      },
      (outcome) => createContractTable(outcome.contracts),
    );
  const fields = listTermFields(terms);
  /** @type {(input: FormInput) => Promise<PreparedChange>} */
  const prepareTerms = ({ texts, values, editedNames }) => {
    const lastTerms = contracts.at(-1)?.terms;
    const isRenewal = lastTerms && contracts.every((contract) => hasEndedAt(contract, texts.from));
    // A first contract needs all fields. A renewal needs a currency and a price, and inherits the other terms.
    const inherited = isRenewal ? { currency: lastTerms.currency, price: lastTerms.price } : {};
    const names = fields.map(({ name }) => name).filter((name) => !lastTerms || editedNames.has(name));
    const edited = Object.fromEntries(names.map((name) => [name, values[name] ?? EMPTY_VALUES[name]]));
    /** @type {(change: object) => Promise<PreparedChange>} */
    const prepareBody = (change) => prepareChange(texts, { method: "PUT", body: encodeJson(change) });
    return prepareBody({ ...inherited, ...edited }).catch((error) => {
      if (!error.message.includes("no contract applies")) throw error;
      // A contract before the first one, or in a pause, starts with the currency and the price that the form shows.
      return prepareBody({ ...edited, currency: values.currency, price: values.price });
    });
  };
  return createSection(
    `Terms of ${link}`,
    createCaption(
      terms
        ? "The fields show the current terms. Only those that you edit change: from now or From, until To or the term's next change. "
        : "Without From, a first contract covers the past too. ",
      "Times are in the billing zone.",
    ),
    createForm({
      key: `terms ${link}`,
      action: "Save contract",
      fields: [...fields, ...listPeriodFields(false)],
      prepare: prepareTerms,
      version,
    }),
    createForm({
      key: `end ${link}`,
      action: "End contract",
      fields: listPeriodFields(false),
      prepare: ({ texts }) => prepareChange(texts, { method: "DELETE" }),
      version,
      isHidden: !terms,
    }),
  );
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadContracts({ link }) {
  const { hash } = location;
  /** @type {{contracts: DatedContract[], warnings: string[], version: string}} */
  const { contracts, warnings, version } = await fetchJson("contracts", { link });
  const { options } = await fetchLinks();
  const terms = findNearestTerms(contracts);
  if (link && terms) billingZones.set(hash, terms.billing_zone);
  return {
    title: "Contracts",
    subtitle: "Select a link or group to add or change its contract. Times are in each contract's billing zone.",
    actions: createLink("‹ Bills", buildPageUrl("bills", { link }), "button"),
    exports: { Export: { path: "contracts", parameters: { link } } },
    createControls: () => [
      createParameterSelect("Link or group", "link", [["", "All links"], ...options]),
      createTokenInput(),
    ],
    content: [
      warnings.map((warning) => createNotice(warning, "warning")),
      createSection("Contracts", createContractTable(contracts)),
      link && createEditor(link, terms, contracts, version),
    ],
  };
}
