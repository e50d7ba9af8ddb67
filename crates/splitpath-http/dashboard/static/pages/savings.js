// Ranks a link's networks by what peering with them would save.

import { fetchJson } from "../api.js";
import { createParameterInput, createParameterSelect, listOptions } from "../controls.js";
import { createRangeFooter, createRangeNotices, formatPeriod } from "../coverage.js";
import { createBar, createCaption, createFigures, createLink, createSection, createTable } from "../dom.js";
import { formatBillableRate, formatBytes, formatMoney } from "../format.js";
import { createRangeControls, pinRange, replacePeriod } from "../range.js";
import { buildPageUrl, getRoute, getSelectionParameters } from "../route.js";
import { formatNetwork } from "../series.js";

const TITLE = "Peering savings";
const BAR_COLOR = "#19a895";
const CAPTION =
  "Each row moves one network off the link, so the amounts do not add up. A range pays its share of the monthly prices. " +
  "An amount has two bounds if some hour does not list its network.";

/** @type {(range?: TimeRange) => Child[]} */
export function createSavingsControls(range) {
  const percent = getRoute().parameters.offload_percent ?? "100";
  return [
    ...createRangeControls(range),
    createParameterInput("Offload in percent", "offload_percent", "text", percent),
  ];
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadSavings({ link: requestedLink, offload_percent }) {
  /** @type {{contracts: DatedContract[]}} */
  const { contracts } = await fetchJson("contracts");
  const links = [...new Set(contracts.map((contract) => contract.link))];
  const link = requestedLink ?? links[0];
  if (!link) {
    const remedy = createLink("Add a contract", buildPageUrl("contracts"));
    return { title: TITLE, subtitle: "", content: [createCaption("No link or group has prices yet. ", remedy)] };
  }
  /** @type {Savings} */
  const savings = await fetchJson("savings", { ...getSelectionParameters(), link, offload_percent });
  const { range, currency, networks } = savings;
  return {
    title: TITLE,
    subtitle: `${formatPeriod(range)} · link ${link}`,
    exports: { Export: { path: "savings", parameters: { ...pinRange(range), link, offload_percent } } },
    createControls: () => [
      ...createSavingsControls(range),
      createParameterSelect("Link or group", "link", listOptions(links)),
    ],
    content: [
      createRangeNotices(range),
      createFigures([
        ["Cost", formatMoney(savings.amount_before, currency), `at ${formatBillableRate(savings.billable_before)}`],
        ["Largest saving", formatMoney(savings.amount_saved, currency), networks[0] && formatNetwork(networks[0])],
      ]),
      networks.length === 0
        ? createCaption("No published traffic of this link has a network. Run splitpath networks import.")
        : createSection("Networks", createNetworkTable(savings), createCaption(CAPTION)),
      createRangeFooter(range),
    ],
  };
}

/** @type {(savings: Savings) => Child} */
function createNetworkTable({ link, range, currency, networks, amount_saved: largestAmount }) {
  /** @type {(row: NetworkSaving) => Child} */
  const renderName = (row) => {
    const selection = { ...replacePeriod(range), link, remote_as: row.remote_as, group_by: "direction" };
    return createLink(formatNetwork(row), buildPageUrl("traffic", selection));
  };
  /** @type {(row: NetworkSaving) => string} */
  const formatSaving = ({ amount_saved, bounds }) =>
    formatMoney(amount_saved, currency) + (bounds ? ` to ${formatMoney(bounds.max_amount_saved, currency)}` : "");
  /** @type {(row: NetworkSaving) => Child} */
  const renderBar = (row) =>
    createBar([{ percent: (Number(row.amount_saved) * 100) / (Number(largestAmount) || 1), color: BAR_COLOR }]);
  return createTable(networks, [
    { title: "Network", isText: true, render: renderName },
    { title: "Saved", render: formatSaving },
    { title: "", render: renderBar },
    { title: "Billable rate after", render: (row) => formatBillableRate(row.billable_after) },
    { title: "Volume", render: (row) => formatBytes(row.bytes) },
  ]);
}
