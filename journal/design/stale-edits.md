# Edits from an old view, and changes without a response

## Problem

A planner's session with two browser tabs on 0.4.0 lost changes in three ways, and misreported a fourth:

| in tab A | meanwhile in tab B | result of saving in A |
|---|---|---|
| a new price is typed | the contract is ended | the contract runs again, without an end |
| a price from 1 March is typed | another price is saved from that day | B's price is gone |
| a capacity is typed | another one is saved | B's has left the history |
| "Issue bill", whose response is dropped | | "failed", although the bill exists |

0.4.0 already had three guards, and each looked sufficient by itself:

- The link settings had `expected_version`. But the page reloads its data every 3 s, and the form sent the version of the latest
  reload. The guard only covered those 3 s.
- A contract change had the digest of its dry run. That covers the time from the preview to the confirmation, not the time of typing.
- The contract form compared the *edited fields'* defaults with the current terms. An end, or a price that starts later, changes no
  current term. Worse, the reloaded page made the form treat the edit as a renewal.

## Which version

| option | why not |
|---|---|
| Compare more fields in the browser | This was the third guard. Each new kind of change needs another comparison, and a check in the browser races with the save |
| Stop reloading while a form is edited | The tables would be old too, and the user could not see what the other tab did |
| The cluster's `billing_version` | It rises with every bill and every other contract, so at month's end any edit would be refused |
| **A digest of that link's contract history** | Chosen. It needs no stored field, and a link without a contract has one too |

The rule is in the form component, not in the pages: at its first edit, a form keeps its properties, which include the function that
builds the request. That function is a closure over the data of that moment, so it sends the old version without knowing about the rule.
The field comparison is deleted. The cost: an edit of the tiers is now refused after another tab has changed only the percentile, which 0.4.0 merged.

After a refusal the form takes the next version that the page loads, and holds that one. Releasing the version instead would let the
poll refresh it again. Fields that show stored values are reset, because their text was derived from old ones. The others keep their text.

The link settings have one version for all links, so typing in two of that page's forms and saving one gets the other refused once.

## A change without a response

| option | why not |
|---|---|
| Say "unknown", and reload | True, but the user must work it out from the tables |
| Read the state, and compare it with the request | Needs a comparison for each action, and fails if a later change has replaced the value |
| Repeat the request, and rely on its version | The repetition is refused both if the first copy was stored and if someone else's change was |
| **Repeat it with an idempotency key** | Chosen |

The control state already numbered changing requests and kept a random nonce and the response of the last 256, for the retries of
one process. A key replaces that random nonce by a digest of the key and the action, so it needed no new state. Including the action
keeps a reused key from swallowing a different change.

A 5xx is treated like a lost response: the node's own timeout, or a proxy's, says nothing about the effect. A 401 on a repetition
decides nothing either. The bill page of 0.4.0 could not show an outcome at all, because the poll removed the form as soon as the bill was
issued. A form that no longer applies is now hidden, and keeps its notice.

## Settings that move bills

A backdated group or outage changes an issued total just as a price does. The preview of contracts is now a function of two pairs of
(contract, link settings), and link changes call it for every contract. Months whose billing basis is equal under both settings are
skipped without reading samples, so a capacity change reads none.

## Tests

`concurrent-edits.test.js` and `lost-responses.test.js` in the dashboard's tests, and `faults/planning/test_conditional_changes.py`.
