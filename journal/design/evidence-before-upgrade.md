# Evidence before `nodes finish-upgrade`

## The problem

At cluster version 4 a node of 0.4.0 can store any batch, and would drop its evidence. So an upgraded tap dropped it. Where a heuristic of 0.4.0 had been
replaced by an assumption, the mark was gone: a rerouted running total counted twice in a complete interval (I6). Doubtful rates had a special case, which made
their marks permanent. And every old gap heuristic had to stay, for those few hours.

## Options

| option | why not |
|---|---|
| Keep the heuristics, switched by version | two implementations of every mark, one of which only runs during an upgrade |
| Raise the version before any tap is upgraded, and accept taps of 0.4.0 at version 5 | such a tap decodes the whole control state and the ledger, so every change of version 5 would need a way back. A standby of 0.4.0 cannot read its successor's position |
| A new tap spools until version 5 | the procedure of 0.4.0 upgrades a host's node and taps together. An operator who then waits a day stops all reports, and cannot go back, because 0.4.0 does not read the new spool |
| Mark all input with evidence until it is saved | every healthy link is partial during an upgrade |
| The tap evaluates the function, and its marks are permanent | a router with two meters, or with totals and no announced timeout, loses those hours for its bill. Nothing can be declared at version 4 |
| **The tap evaluates the function, keeps the evidence in its position, and at version 5 saves it and retracts the marks** | chosen |

It is one rule for ranges, assumptions and closures, and for sockets, pipes, files and directories (`splitpath-tap/src/pending_evidence.rs`). No decoder knows the cluster version.
The position is saved with the marks, so restarts and takeovers need no rule of their own. 0.4.0 ignores the trailer. If it takes over, the marks stay.

The coordinator ignores ends before a link's first ranges. `Closure::Upgrade` moves that time back to the start of the kept evidence. Without it, the
retraction would have lifted real gaps.

## The seam

The proof must also know the streams that 0.4.0 had open, or a router that fails during the restart, or that was already silent, has no end.
A position in a format of 0.4.0 gives each open stream's last message as a first range. Streams that had ended behind the watermark without a mark give none:
the old heuristics accepted them, and published hours must not change.

## Limits

- The position keeps 512 further items, about 25 kB, or 2 hours of four ambiguous streams. Then, and after a withdrawal, the marks so far become permanent. Plain input has none.
- Files beside a live tap have no lasting position. Their gaps and assumptions become permanent marks, and their ends mark nothing.
- A link whose tap does not run again keeps its marks until it does. `tap --until` suffices.
- The function runs from the start for each batch, on at most those items. That was not timed.

## A false gap at the first takeover

The audit's rolling upgrade gave three links a `gap` without any loss. Their taps had run across `nodes finish-upgrade`, and were then killed. A running tap saved its evidence at version 5,
but its cursor kept writing positions of version 4. The standby took such a position for that of 0.4.0, and added its last message to the proof a second time, as a run of its own.
The trace of the saved evidence showed it: the first range after the takeover, 306753..306776, lay inside the last one before it. The cursor now follows the version.
`takeover_after_the_upgrade_of_a_running_tap_adds_no_message_again` is the test.
