// Prepares a change of contracts, bills or link settings from its dry run.

import { requestJson } from "./api.js";
import { createCaption, createNotice, createTable } from "./dom.js";
import { formatMoney } from "./format.js";
import { billingZones, localizeTimes } from "./time.js";

/** @type {(amount: string | null, currency: string | null) => string} */
function formatTotal(amount, currency) {
  return amount && currency ? formatMoney(amount, currency) : "–";
}

/** @type {(effect: BillEffect) => string} */
function describeDocument({ bill_number, adjustment_number }) {
  if (bill_number === null) return "Draft";
  return adjustment_number === null ? `Bill ${bill_number}` : `Bill ${bill_number}, adjustment ${adjustment_number}`;
}

/** @type {(effects: BillEffect[]) => Child} */
export function createEffectTable(effects) {
  return createTable(effects, [
    { title: "Link or group", isText: true, render: (row) => row.link },
    { title: "Period", isText: true, render: (row) => row.month },
    { title: "Document", isText: true, render: describeDocument },
    { title: "Total before", render: (row) => formatTotal(row.old_total, row.old_currency) },
    { title: "Total after", render: (row) => formatTotal(row.new_total, row.new_currency) },
    { title: "", isProse: true, render: (row) => row.error && `Cannot be issued: ${row.error}` },
  ]);
}

/**
 * Returns the outcome of a dry run, and a request that fails unless it still has that outcome.
 * @type {(request: ApiRequest) => Promise<{outcome: BillingOutcome, request: ApiRequest}>}
 */
export async function previewChange(request) {
  /** @type {BillingOutcome} */
  const outcome = await requestJson({ ...request, parameters: { ...request.parameters, dry_run: "true" } });
  return { outcome, request: { ...request, parameters: { ...request.parameters, expected_digest: outcome.digest } } };
}

/** @type {(request: ApiRequest, renderDetails?: (outcome: BillingOutcome) => Child) => Promise<import("./form.js").PreparedChange>} */
export async function prepareBillingChange(unconditionalRequest, renderDetails) {
  const { outcome, request } = await previewChange(unconditionalRequest);
  // A first contract has no zone on the page yet.
  const timeZone = billingZones.has(location.hash) ? undefined : outcome.contracts.at(0)?.terms.billing_zone;
  return {
    request,
    effect: [
      createNotice(localizeTimes(outcome.message, timeZone), ""),
      outcome.warnings.map((warning) => createNotice(warning, "warning")),
      renderDetails?.(outcome),
      outcome.effects.length > 0
        ? createEffectTable(outcome.effects)
        : createCaption("No issued bill and no draft with records gets another total."),
    ],
  };
}
