// The issued bills, and the way to each contract's current draft.

import { encodeJson, fetchJson } from "../api.js";
import { prepareBillingChange } from "../billing-change.js";
import { createParameterSelect } from "../controls.js";
import { createBadge, createCaption, createLink, createNotice, createSection, createTable } from "../dom.js";
import { createForm, createTokenInput } from "../form.js";
import { formatMoney } from "../format.js";
import { fetchLinks } from "../link-settings.js";
import { buildPageUrl } from "../route.js";
import { addMonths, formatZonedTime } from "../time.js";

/** @type {(link: string, month: string, number?: number | null) => Child} */
function createBillLink(link, month, number) {
  return createLink(month, buildPageUrl("bill", { link, period: month, number }));
}

/** @type {(defaultMonth: string) => Child} */
function createIssueAllForm(defaultMonth) {
  return createForm({
    action: "Issue all bills",
    fields: [{ name: "month", title: "Month", type: "month", required: true, defaultValue: defaultMonth }],
    prepare: ({ texts: { month } }) =>
      prepareBillingChange({ path: "bills", method: "POST", parameters: { month }, body: encodeJson({}) }),
  });
}

/** @type {(parameters: Record<string, string>) => Promise<View>} */
export async function loadBills({ link }) {
  /** @type {[{bills: BillSummary[]}, {contracts: DatedContract[], warnings: string[]}, Record<string, string>]} */
  const [{ bills }, { contracts, warnings }, currentMonths] = await Promise.all([
    fetchJson("bills", { link }),
    fetchJson("contracts", { link }),
    fetchJson("bills/current-months"),
  ]);
  const { options, status } = await fetchLinks();
  const latestTime = status.published_until ?? new Date().toISOString();
  /** @type {(name: string, monthCount: number) => Child} */
  const createPeriodLink = (name, monthCount) => createBillLink(name, addMonths(currentMonths[name], monthCount));
  /** @type {(bill: BillSummary) => string | undefined} */
  const findBillingZone = ({ link, month }) => {
    const periods = contracts.filter((contract) => contract.link === link);
    return (periods.findLast(({ period }) => (period.from ?? "") < `${month}-15`) ?? periods.at(0))?.terms.billing_zone;
  };
  const issued = createTable(bills.toReversed(), [
    { title: "Link or group", isText: true, render: (bill) => bill.link },
    {
      title: "Period",
      isText: true,
      render: (bill) => createBillLink(bill.link, bill.month, bill.voiding && bill.number),
    },
    { title: "With adjustments", render: (bill) => formatMoney(bill.adjusted_total, bill.currency) },
    { title: "As issued", render: (bill) => formatMoney(bill.total, bill.currency) },
    {
      title: "Pending adjustment",
      render: (bill) => [
        bill.pending_adjustment && createBadge(formatMoney(bill.pending_adjustment, bill.currency), "warning"),
        bill.adjustment_error && createBadge("unknown", "bad"),
      ],
    },
    { title: "Number", render: (bill) => [bill.voiding && [createBadge("void", "bad"), " "], bill.number] },
    { title: "Issued", render: (bill) => formatZonedTime(bill.issued_at, findBillingZone(bill)) },
    {
      title: "Data",
      render: (bill) => (bill.is_complete ? createBadge("complete", "good") : createBadge("incomplete", "warning")),
    },
  ]);
  const periods = createTable(
    Object.keys(currentMonths).filter((name) => contracts.some((contract) => contract.link === name)),
    [
      {
        title: "Contract",
        isText: true,
        render: (name) => createLink(name, buildPageUrl("contracts", { link: name })),
      },
      { title: "This month", render: (name) => createPeriodLink(name, 0) },
      { title: "Previous month", render: (name) => createPeriodLink(name, -1) },
    ],
  );
  return {
    title: "Bills",
    subtitle: "An issued bill never changes. A later correction becomes a numbered adjustment.",
    actions: createLink("Edit contracts", buildPageUrl("contracts", { link }), "button"),
    exports: { Export: { path: "bills", parameters: { link } } },
    createControls: () => [
      createParameterSelect("Link or group", "link", [["", "All links"], ...options]),
      !link && createTokenInput(),
    ],
    content: [
      warnings.map((warning) => createNotice(warning, "warning")),
      bills.map(
        ({ number, adjustment_error }) =>
          adjustment_error && createNotice(`Bill ${number} may be wrong: ${adjustment_error}.`, "bad"),
      ),
      createSection("Issued bills", bills.length > 0 ? issued : createCaption("No bill is issued yet.")),
      createSection(
        "Recent periods",
        contracts.length > 0 ? periods : createCaption("A bill needs a contract, and there is none yet."),
        !link && contracts.length > 0 && createIssueAllForm(addMonths(latestTime.slice(0, 7), -1)),
      ),
    ],
  };
}
