# One coverage function for all outputs

## Problem

Four outputs decided "is this interval complete?" from different inputs.

| input | statement | traffic | bill | export |
|---|---|---|---|---|
| stored marks | yes | yes | yes | yes |
| capacity | yes | no (BL2) | yes | no (BL2) |
| restore | yes | yes | unless cached (BL1) | no (BL3) |
| counters in a declared outage | no (BL13) | no | no | no |
| pending corrections | no (BL4, FS2) | no | no | not wanted |
| records outside the link's life | no (CO3) | no | no | no |

## Design

`CoverageCollector` now has every input, and `IntervalFlags::to_coverage` decides. No aggregator can add a mark of its own. The export
asks for the gaps of a traffic report, so it needs no request that 0.5.0 lacks.

| question | chosen | rejected |
|---|---|---|
| Traffic needs bytes by direction for the capacity | Read that section only for an hour in which a tap's counter, both directions together, exceeds the capacity | Always read it: every traffic query would pay for the largest rollup |
| A finished file command's batches are saved, but no plan says which time they change | The query waits up to 2 s for the plan, and then takes the stream's whole time | The whole time at once: consecutive file commands share a stream, so a month would flicker every 5 minutes |
| Hours in `proof.stale_ms` | Not pending | It also has open hours whose version 1 is already right, so healthy hours would be partial just after each publication |
| A bill with `--allow-incomplete` during a correction | `is_complete` is false, and its samples are those of the versions | Store the pending time: a new billing format for one flag. Refuse: a steady stream of late records delays a correction by up to an hour |
| The period of an issued bill becomes partial | `adjustment_error`, which every output and `issue --all` already show | An adjustment of 0: it would use a number, and need another when the mark is lifted |
| Which mark overrides a declared outage | A counter mismatch, a pending correction, or a loss of saved records. The first version of this rule lacked the last (OT9) | Any loss: a site without power loses its tap too, and the declaration is the remedy |
| Coverage changes without a version, and exported files are final | `coverage/` has one file for each month, publication and version of the link settings | A version for each change of a capacity: a backdated one would copy years. One file for all time: hourly runs would repeat all gaps |

## Records outside a link's life

The two inputs that a version cannot tell apart: a live link begins up to 6 minutes after its first message, whose records are older
still, and is retired at a watermark minutes before its last record; and a file or a move has a few intervals too many. So records within
a margin of the life stay no samples, as the contract says, and further ones are partial. One margin of 15 minutes blocked healthy live links
([VA5](../bugs/planning/regressions-of-one-coverage-function.md)), so it is 2 hours except where the ledger has a file or a move. `taps add --from` can now move a start earlier, which lifts that.
`test_records_before_start_of_link_are_samples_or_marked[within-margin]` is the expected failure: its file equals that of a link whose start is right, and whose first flows began before it.

## What remains

- A running tap's late records are pending only once the planner has read its index, which it does every 2 s. Statements and `bills issue` [ask for that first](../bugs/planning/pending-members-and-late-batches.md), and other queries do not.
- A declaration changes the coverage only with its new version.

## Test

faults/bills/test_coverage_of_all_outputs.py compares all outputs after each step of seeded histories.
