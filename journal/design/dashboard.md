# Dashboard

## Problem

Tried in a browser, the dashboard had about 30 faults of three kinds. Each page replaced all its elements at every change,
which destroyed the control in use, the focus, the selection and the scroll position. Each export link was built apart from
the page's own request, so one peer's statement held the rates of all. The SVG chart had a fixed size and only a mouse handler.

## Options

The size is what the binary embeds. Only the chosen libraries were built into the dashboard.

| Need | Option | Result |
|---|---|---|
| Redraw | Restore the focus after replacing everything, as before | It restored only selects, and cannot keep a half-typed date or a select's type-ahead |
| | Preact's hooks | They import `preact` by its bare name, which needs an import map. That is an inline script, which the content security policy forbids |
| | **Preact's core**, 12 kB | Its `createElement` has the signature that the pages already used, and is type-checked, unlike tagged templates. Three components have state, and are classes |
| Charts | **uPlot**, 53 kB | Scales, time axes in any zone, and resizing. It does not stack, and its cursor follows only the mouse, so the tooltip is ours |

## Decisions

- A page returns its export as the request that produced it, pinned to the same publication. The button waits for a pending load
  before it reads that request, so a day that was typed without Enter is exported as it is then shown.
- Exports are fetched and then saved. A plain link would replace the page with raw JSON when the node answers 503.
- Controls are a function of the route, not of the response. They therefore outlive an error, and can correct it.
- One poll of the status drives the alarms of every page. A page loads again only when the publication, links or billing version
  in that status changes, or after an error: polling a year's query itself would keep a node busy.
- The node lists the time zones. Chromium's own list has Calcutta and Kiev instead of Kolkata and Kyiv.
