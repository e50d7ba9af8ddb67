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
| Only the standby had the last messages. Its marks were withdrawn, a resend ended early, and `--until` closed it | 809452 | The standby saves the time of its last missed message, which counts as the link's last one. A withdrawal keeps it |
| A stream had used no number before its reboot, whose clock was behind. The run after the reboot absorbed the earlier one, whose first message was outside its early silence | 809917 | A run without numbers must have the number of any early silence that it overlaps |

10,000 further seeds, after the rules for false marks below, had 4 more.

| cause | seeds | rule |
|---|---|---|
| After the loss of a spool, a total only set the base of the next one. It was cold, but its range had no record time. A withdrawal removed the mark and did not expect the message, and the resend ended before it | 902803 | A range covers the time of its uncounted totals |
| After a reboot with the clock behind, a message with one options record repeated the last old number. That step of 0 showed that options are not counted, so its range became empty and joined the old run | 906290 | A repeated number after a message out of sequence, or with an earlier export time, is no evidence of the numbering |
| A live tap saved a delta from its flow's start, and rightly had no mark, since both times were in one interval. A file had it with its true start. The comparison read only the slices of the file's records, missed the saved one, and saved it again | 907585 | Beside live input, a file with repeated starts is compared with its whole intervals, as one with running totals is |

Two of those seeds remained. The second was [fixed later](#the-last-declared-seeds). The model's checks are unchanged.

- **808074: no rule can find its kind.** A lost batch had a router's messages up to 11:44, and its records up to 11:20. The operator withdrew 11:05 to 11:20,
  resent up to 11:09, and gave `--until`. The model checks up to 10 minutes and one maximum age before the last *delivered* message, which only the lost batch had.
  Had the router ended at 11:19, the cluster would have the same state, and `--until` would close the stream rightly. Refusing to close a link before
  the last interval of its lost records would pass this seed, but not the same one with a resend up to 11:16.
- **904317: a rule could, but is not built.** The active tap lacked a router from 10:31 to 11:16. The router rebooted meanwhile, and its first saved message has exactly
  the expected number, 88. For the saved messages that is `RestartAtExpectedNumber`. The model does not count it as that, because the standby received
  other numbers from 10:47 on. It marks their time, and then discards them. To mark 10:35 too, it would have to save their stream and number, as a range without numbers.
  That would give a standby with its own numbering a false `overlap`, so it first needs to know whether both taps have one numbering.

False marks:

| cause | seeds of the first 10,000 | rule |
|---|---|---|
| [Running totals that are sent again](../../design/running-totals-in-files.md#false-refusals-of-a-complete-series) were refused | 79 | there |
| A repeated last delta was cold although it was saved, or another link's | 21 | It states its assumption without times, so that applies only to new records of the link in its message |
| An overlapping file or piped run began a session that did not know of the repeated starts | among those, and 3 | It takes that from the session that has had its first message |
| The first run of a stream joined the run after a restart, whose number was its next one, before the file between them arrived | 6 | A range that continues the numbers inside an early silence splits the run there |

| cause | seeds | rule |
|---|---|---|
| A crashed command ended within messages without numbers. The resent range of those began minutes before that end, and so began a second run | 905946 | Only its later messages are new |
| A file's first message repeated the last number of a later file, from after a restart, and was taken for its successor | 909850 | That of 906290 |
| Repeated messages from after a restart continued the old numbers by chance, and were not subtracted | 806857, 902361 | With an address, an equal digest identifies a saved message |
| The second file that began with one overlapping message did not inherit the repeated starts | 905642 | Any earlier session of that router shows them |
| Beside running totals, the saved prefix of a file was not read, so a delta with another start was not found | 802248, 909623 | It is read if the exporter repeats starts |

Three remain. In 909157, the run after a restart lacks its first messages, which have no numbers, in one order of the files. Its mark is then one interval longer.
In 807417, a file that follows a crashed command learns of the repeated starts too late, and a saved delta is cold. 808249 is a piped run that repeats
its predecessor and gets a tap's mark. None was traced further.

Two seeds began to fail, because they lost a false mark. Declared seed 906876 had a chance join in both orders, and now has it in one. In undeclared seed 2613,
a false `silence` had covered the bytes of another stream, which fails before its first record.

Seeds 1,100,000 to 1,103,999 were run after these rules. Four fail, as they do without them: 1100523 depends on the order, and 1100631 and 1102924 are
piped runs with a tap's mark. 1102043 has a wrong interval, and was [fixed later](#the-last-declared-seeds). A file has a reboot with the clock 400 days behind. The lagging runs are marked at their stated time,
but the runs before and after them form one, so the reboot's true time has no mark.

## The last declared seeds

| cause | seed | rule |
|---|---|---|
| The active tap lacked a router from 10:31 on, and the standby listened only from 10:47 on. After a reboot, the next saved message had the expected number | 904317 | A standby that has messages which the active tap lacks also marks the time from the active tap's last message of that exporter to its own first one. That needs no common numbering |
| After a reboot with the clock 400 days behind, the first message with the right date had only templates, and the number of the last old record. It passed for an overtaken message, and the next saved number was the expected one | 1102043 | Under a declared standard numbering, a message without records that has the number of records from over 30 s earlier is a restart |

808074 stays, for the reason above: the saved state equals that of a router which has ended, and `--until` is the operator's word that it has.
The proof does not learn the times of a lost batch, so the one rule left would expect messages up to the end of each later withdrawal. That would mark a complete resend after a withdrawal of whole hours.

820 is new, and open. A live tap followed files, and one router had running totals. `compare_records` then treats every record of the batch as a possible total, since a record does not say
what its counters were. Another router's delta with a repeated start lasted 100 s, which a timeout of 60 s just tolerates, and lost the 281,190 bytes of its saved predecessor.
The result is an estimate, but not partial. A fix needs the kind of counter for each record of a batch.

The false marks of I3 stay, and are now traced:

| seeds | cause | why it stays |
|---|---|---|
| 808249, 1100631, 1102924 | A pipe restarts within minutes of the exporter's first repeated start. `RecentIncreases` lists deltas only once repetition is known, so the overlap's first records seem to precede counted ones | Listing all open deltas until then takes up to 64 MiB in the snapshots of every busy pipe |
| 807417 | A crashed command, and a file that learns of the repeated starts too late | not traced further |
| 909157, 1100523 | A restart's mark is longer in one order of the files. Both orders mark the loss | not traced further |

## A restart whose later messages are withdrawn (N793)

A withdrawal that removes the whole run after a gap leaves the end before it open, so that `--until` cannot close it. A run that began at the number 0 or 1 was exempt, and so lifted the marks of a restart.
The exemption is deleted. `withdrawal_of_all_later_messages_keeps_the_marks_before_a_gap_or_restart` has both cases.
If the withdrawn file was another router's and nothing follows, the link's last interval now needs `exporters retire`, as it already did for any other first number.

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

These seeds pass. The rule for `own-records` above removed their gaps. In seed 30364, that numbering was inferred for NetFlow v9, so the first message
with records got a second range. That joined the run before a step of the clock, which then no longer ended at the step's number. Only IPFIX now has that numbering.
The first attempt gave a late message inside such a step an empty range; that fixed nothing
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

## The declared seeds that had remained (I1, J49)

CI now accepts no failure of a declared seed. The model's checks are unchanged.

| seed | cause | rule |
|---|---|---|
| 820 | A live tap followed files. One router had running totals, so the comparison took another router's delta with a repeated start for a total, and subtracted its saved predecessor | The decoder lists the ends of the deltas that can have an unread predecessor. Nothing is subtracted from those, and an overlap with a file's record is marked. A bit for each record would have changed the batch's formats |
| 808074 | A lost batch had the last messages. A withdrawal removed the marks of the loss, a resend ended early, and `--until` closed it | The proof learns until when the lost stream had records. It had messages until then too, so `--until` closes no input that ends over a minute earlier. The rule that was considered before compared whole intervals |
| 5007101 | A router rebooted with its clock 3 hours behind, and failed before the clock was set. Its last run was sorted first, so the run before the reboot passed for the end of the input | Live ranges have their order of arrival. One that begins a numbering before the end of a live run makes that end `Unknown`. Files have no such order, and a run that lacks its first number equals a replay of earlier time (`test_replay_of_earlier_time_with_idle_period_leaves_no_mark`), so both are still closed |
| 665, 7000511 | No wrong interval. A file after a restart began with the last old number, and joined the old run across a silence that was not early. The file between them then gave an `overlap` of the whole run | A run also keeps its longest other silence, and a numbering that begins or continues within it splits the run. A first version split early silences too, which seed 566 rejected |
| 7001699 (new) | A restarted pipe repeated one saved message with a new one, so the whole batch counted as resent. The next batch had the new message again, and passed for its original | Live input is never the original of an earlier live range, so that is a `duplicate` |

**Cost.** A link with both totals and deltas can get partial intervals where a live tap follows files, if over 4,096 deltas began before the tap did.
