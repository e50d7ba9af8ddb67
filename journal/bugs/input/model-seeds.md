# Wrong measured intervals in the input model

The model found 20 in 10,000 declared seeds. 26 seeds from 15,000 with faults were traced, and 9 more from two further runs.
`REGRESSION_SEEDS` in `tests/input_model.rs` has them.

| cause | seeds | rule |
|---|---|---|
| A reboot with the clock behind follows lost messages. The gap ended at the stated time of the next message, not at its true time | 100115, 101933, 102522, 103646, 104458, 112051 | A run keeps its *early silences*: those longer than the run before them. A gap or late start lasts until the last one, or until a step that is as early |
| The lagging messages lie in the time of the old numbering, and were taken for its copy | 104110, 109806, 305691 | A range says whether the tap has found saved records (`has_saved_records`); `is_resent` is also true in withdrawn time. A run is no copy if the original is restored too, or ends in its early silence |
| Messages without records from before the reboot were absorbed by the run after it | 101933, 205000 | An early silence keeps its sequence number |
| The old numbering ends at the number that follows the step | 102317 | A start after a step joins only the end before that step |
| A withdrawal removed the run on one side of a restart | 105466, 106727, 112029, 200659 | A named stream keeps its runs if any of its input remains |
| A restart after one record repeats number 0, which was read as a constant numbering | 100261, 112375 | A declared counting numbering is never constant |
| A crash in the middle of a message saved records without any evidence, in withdrawn time | 103936, 105625 | Such a batch has the message's assumptions, and `Closure::PartialMessage` |
| The export stopped reaching the active tap, and `--until` closed it although the standby had received more | 102630, 104516, 105466, 309460 | A tap of a pair that was silent for 10 minutes before its stop leaves its ends open |
| A lost batch had the last messages, or the first reading of repeated totals | 200633, 103779 | `Closure::LostBatch`. After one, a message whose totals were all counted before proves nothing |
| NetFlow v9: a total continued one from before a step of the clock, and was spread over up to 31 days | 106227, 110660, 209266 | Its start is unknown, so it is cold |
| The last delta of a flow lacked its predecessor, and lasted under 1.5 active timeouts, or within a second of a multiple | 100236, 100777, 106724, 302065 | Only an exporter that begins new records may overrun its timeout. Only jittered times get a tolerance |
| After a takeover, the mark of an uncounted total was shorter than the declared active timeout | 110200 | The total is cold |
| The lagging run began before the run that its reboot ended, and only earlier runs were searched for that reboot | 405074 | Every other run of the stream is searched |
| A first total that outlasted the active timeout was not cold | 309250 | It is cold |
| Files with counted totals made the run before a reboot a copy of the run after it, whose stated time enclosed it | 506130, 507821, 507828, 507967, 508032, 508798 | An original is active in the copy's time, and is not silent while the copy ends |
| A pipe had one message twice in one batch, beside saved ones | 313541 | A repeated digest within a live batch is a duplicate |
| The model added a lost batch's marks to the taps' sums, where the retraction of a mark in that batch cancelled them | 301116 | A fault of the model. Like `HourLosses::mark_hour`, it now applies a loss after the sums |

## Four coincidences of numbers

Each follows a reboot with the clock behind. None is indistinguishable from healthy input.

| cause | seeds | rule |
|---|---|---|
| The tap's tracker ignores the lagging messages as out of sequence. The first message with the right time repeats the last old number. A step of 0 counts as consecutive, so its range is raised to the old end, and the proof never sees the repeated number | 500355, 507993, 603690 | After a message that is out of sequence, a range starts at its own number |
| The old numbering wraps to 0 at the stated time of the lagging messages. In withdrawn time each range `is_resent`, so they were subtracted as saved | 505346 | New records under numbers that were already sent again form a run |

Neither rule covers a first message that has exactly the next old number (the blind spot `RestartAtExpectedNumber`), or a wrap like
that of 505346 beside records that the tap finds saved.

## A later search

20,000 new declared seeds had 4 with a wrong interval, all in the second half.

| cause | seeds | rule |
|---|---|---|
| NetFlow v9 rebooted exactly at the wrap of its numbers. A step of 1 was never a reboot, since templates can have an uptime of their own | 802666 | It is one at the number 0, and the tap marks it |
| Only a lost batch, or only the standby, had the last messages. Their marks were withdrawn, a resend ended early, and `--until` closed it | 808074, 809452 | None. That is the operator's word, and an end that never closes would mark each complete backfill after a crash |
| A stream had used no number before its reboot, whose clock was behind | 809917 | None. It is `RestartAtExpectedNumber`, which the model recognises only with a right clock |

10,000 further seeds, after all rules below, had 4 more. All fail on the earlier code too, and none is fixed. 904317 and 906290 look like a reboot with the clock behind
that continues the old numbers of the saved messages. 902803 has totals, a lost batch and a crashed resend. In 907585, a resent delta with a repeated start adds bytes before its withdrawn time.

False marks:

| cause | seeds of the first 10,000 | rule |
|---|---|---|
| [Running totals that are sent again](../../design/running-totals-in-files.md#false-refusals-of-a-complete-series) were refused | 79 | there |
| A repeated last delta was cold although it was saved, or another link's | 21 | It states its assumption without times, so that applies only to new records of the link in its message |
| An overlapping file or piped run began a session that did not know of the repeated starts | among those, and 3 | It takes that from the session that has had its first message |
| The first run of a stream joined the run after a restart, whose number was its next one, before the file between them arrived | 6 | A range that continues the numbers inside an early silence splits the run there |

## Undeclared seeds

Of seeds 0 to 3,999, 53 had a wrong interval before these rules, and 47 (1.2%) after them. Each rule but the last has a case in `faults/test_small_input_errors.py`.

- A gap marks the announced active timeout, even if no record has been that old.
- A socket's first message begins a run even if it is never decoded, so that a gap can follow it.
- A first row of nfdump that outlasts the other deltas is cold at any length (N393). Rows have no first number that could show the start of an export.
- The step after a message without flows is no evidence of `own-records`. A lost first message of the usual size had passed for that.

The rest were classified by their features and the size of the error, and about half were traced. A true profile settles each.

| seeds | cause | why no rule finds it |
|---|---|---|
| 19 | A stream fails before it has a saved record of the link, or reaches the active tap late, or all its records are withdrawn | It equals a domain of another link |
| 7 | Totals in element 1, with under 16 comparisons before a takeover or the end | So do random deltas, half of the time. On a real link, the 16 come within seconds, and the mark reaches back |
| 7 | Sampled copies without element 61, under 16 of them | The same |
| 7 | Two routers have one domain id. One gets the other's rate, or continues its numbers | Their files name no exporter, or the numbers are equal |
| 5 | A reboot of a stream with 15 flows an hour, mostly with the clock behind | Too few records show its age or its numbers |
| 2 | The router announces its old rate after the change | Two equal announcements enclose the records |

Healthy undeclared seeds with a false mark fell from 53 to 12. In most, a file without `--exporter` overlapped live input by a message without records, or in withdrawn time.
A common digest now shows that both are one router. Nine of the remaining marks, and all 36 refusals, need two routers with one domain id.

## Marks in the cluster simulator with standbys

Its routers are undeclared, and their datagrams are reordered. In no case is a standby the cause.

| seeds | wrong | cause |
|---|---|---|
| 5044, 223 (`restart`) | product | The message that arrives first states a step of the clock. Overtaken messages join the run before it, which then ends at the export time of the step. `mark_clocks_behind` took that predecessor for a run that a reboot had ended |
| 5065 (`gap`) | product | The first records arrive in the order 1003, 1002, 1000. The step from the template (1000) equals the 3 records of message 1003, so the tap infers own-records numbering. It saves 1000..1003, 1001..1002 and 998..1000, and never 1003..1006. A declared `numbering` overrides that score (not run). 5244 has the same failure, and was not traced |
| 223 (`export_delay`) | check | The tap assumes an export delay of 720 s for an undeclared router. `EXPECTED_CAUSES` lacks that assumption |
| 5037, 5159 (version 2) | check, probably | In 5037, the simulated watermark passes a router's last message between bursts, and the next burst lifts the `silence` mark. `check_promises` accepts only versions that add marks. The marks of the two versions were not compared. 5159 passes since the schedule changed |

These seeds pass. The rule for `own-records` above removed their gaps, but seed 30364 still has one, which was not traced. The first attempt gave a late message inside such a step an empty range; that fixed nothing
for certain, and two other seeds then had gaps. The checks now expect `export_delay`, a version that only lifts marks beside live input, and the counters of filled gaps in an interval with an expected mark.

## The premise about clocks

In a file, a corrected clock and an idle router give the same messages. So no rule can be free of a premise. Two were rejected:

- "A clock is set within N minutes of a reboot" needs a threshold.
- "Any later silence can be the correction" marks months if a router is idle for a weekend long after a gap.

The chosen one is "the clock is behind by more than the time until its correction". It has no scale, and at most doubles a mark's
length. A silence counts only above 5 minutes, because a range hides shorter ones, and only if the stream had no longer one before its gap.

## A false gap after two clock steps

The cluster simulator had a `gap` without any loss (seeds 33 and 61). Its NetFlow v9 routers have a constant uptime, so each burst is a
step of the clock. The start after a step stays available to end the gap of a reboot, and the last run of the same chain took it.
An end now never precedes a start that leads to it.

## The first total of an added router is no false mark

One total that covers 51 minutes was listed as a false mark, because the test's flow has a steady rate. A flow with one burst sends the same
messages, so the mark is right, and the test now asserts it.
