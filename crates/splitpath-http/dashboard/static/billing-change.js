// Prepares a change of contracts or bills from its dry run.

import { requestJson } from "./api.js";
import { createCaption, createNotice, createTable } from "./dom.js";
import { formatMoney } from "./format.js";

/** @type {(amount: string | null, currency: string | null) => string} */
function formatTotal(amount, currency) {
  return amount && currency ? formatMoney(amount, currency) : "–";
}

/** @type {(effect: BillEffect) => string} */
function describeDocument({ bill_number, adjustment_number }) {
  if (bill_number === null) return "Draft";
  return adjustment_number === null ? `Bill ${bill_number}` : `Bill ${bill_number}, adjustment ${adjustment_number}`;
}

/**
 * The returned request fails unless it still has the effect that is shown.
 * @type {(request: ApiRequest, renderDetails?: (outcome: BillingOutcome) => Child) => Promise<import("./form.js").PreparedChange>}
 */
export async function prepareBillingChange(request, renderDetails) {
  /** @type {BillingOutcome} */
  const outcome = await requestJson({ ...request, parameters: { ...request.parameters, dry_run: "true" } });
  const table = createTable(outcome.effects, [
    { title: "Link or group", isText: true, render: (row) => row.link },
    { title: "Period", isText: true, render: (row) => row.month },
    { title: "Document", isText: true, render: describeDocument },
    { title: "Total before", render: (row) => formatTotal(row.old_total, row.old_currency) },
    { title: "Total after", render: (row) => formatTotal(row.new_total, row.new_currency) },
    { title: "", isProse: true, render: (row) => row.error && `Cannot be issued: ${row.error}` },
  ]);
  return {
    request: { ...request, parameters: { ...request.parameters, expected_digest: outcome.digest } },
    effect: [
      createNotice(outcome.message, ""),
      outcome.warnings.map((warning) => createNotice(warning, "warning")),
      renderDetails?.(outcome),
      outcome.effects.length > 0
        ? table
        : createCaption("No issued bill and no draft with records gets another total."),
    ],
  };
}
