# Message ranges: what a tap saves as proof

## Problem

An interval was complete unless one of many heuristics objected. Each route (socket, pipe, file, standby) and each pair of routes had its own
list of gaps, with marks and retractions, and every pair that nobody had thought of was a wrong bill: N250, N322, N359, N447, N451, N452, N676,
N739, N758, N770, N773 and K25 are all "a gap between two things that no one piece of code saw together". The coordinator's coverage function
needs one statement from all routes: *these messages are saved*. This file is about how a tap makes that statement.

## The decoder reports messages, and the batch joins them

| option | state in the tap | result |
|---|---|---|
| An open range per session, flushed at the end of a batch | must be in snapshots, positions and the files' state, per link, and be right after every takeover | not built |
| One range per message, joined by the batch builder | none | **chosen** |

`Session::decode_message` ends with `finish_message`. That call takes the same path as the message's records, so whatever discards the records
(a frame that is already saved, a standby that only follows) discards the range too, and no route needed a rule of its own. Each link adds the times of its
own records. Three cases delay the call:

- **Data that waits for a template or a rate.** Each waiting set carries its message. The last one to be decoded reports the range. A set that is given up reports none.
  Records that come earlier are reported with an empty range, so that their times and assumptions are saved with them.
- **A message that does not fit into one batch.** Its evidence waits with its remaining records, also across a takeover.
- **A link group** queues the evidence with each step.

## Numbers

Exporters count earlier records, with or without options and templates, or their own records, or messages, or nothing. The function only compares the end of one range with
the start of another, so the tap has to normalise.

| option | why not |
|---|---|
| Save the raw numbers and counts, and let the coordinator try each numbering | any two ranges would get several chances to join by accident, and the inference would exist twice |
| Normalise each message by the numbering learned so far | the first messages of each session leave false gaps, until it is learned |
| **Start each range where its predecessor's ended, if the tracker accepts the step** | chosen |

What went wrong on the way:

- A guess that proves wrong gave a range that went backwards (`10..0` for constant numbers). As labels they joined, but the function subtracts ranges, and read that as 2^32 numbers. An end is now raised to its start, and the tracker remembers that.
- A takeover decodes a partly saved message again. The tracker took the repeated number for a constant numbering. Seed 51 of `takeover_after_any_batch_is_exact_or_marked` found it, once that test also checked the ranges.
- If a number includes its own records, a session's first range starts too late, so a late file before it left a gap. The missing numbers are now reported when the second message shows the numbering.
- A file whose messages all have one record count cannot show its numbering at all. It needs `numbering = "own-records"` before it is sent.

Constant numbers prove nothing, so they state `Assumption::Unnumbered`.

## Repeated input

The design said that a message which the comparison finds saved gives no range. That cannot be done: the comparison knows records, not messages.
A message without records of the link may be saved or not, a live batch is compared after its records are sorted into blocks, and a message can be half saved.
Leaving such ranges out makes false gaps, and keeping them makes false duplicates. So they are kept with `is_resent`, and the function subtracts what it already has.
Only a file that is saved as a whole gives none. The assumptions of messages without a new record are dropped, because the saved records have their own.

## Where a range is cut

A withdrawal invalidates the ranges with records in its intervals. With one range per interval of export time, that always includes the next interval's range, whose first message has
the last records of the previous one. Resending only the withdrawn file would then leave a gap. `join_chain` therefore also cuts before the first and after the last message with records in each interval.

## Profiles

A profile changes what the decoder outputs, and decoding must be repeatable.

| option | why not |
|---|---|
| A spool entry, as designed | a tap receives before it reaches the cluster. A pipe is often spooled completely by then, and would be decoded without its profile |
| **The position lists the frame from which each change applies**, as it does for state resets. Snapshots hold the current one | chosen |

A live tap polls every 3 s. A link whose profile changes leaves its link group, and joins again if the others decode alike. A watched directory applies a change at its next round.
`--exporter` is a spool entry, because it belongs to the input of one run.

## Migration

The design turned each session's last saved message into an empty range. That would be harmful: the files' state can be months older than the live input, and the gap from there to the first new range would mark
published hours. A late file for a time before the upgrade has the same effect with or without it. Instead the function ignores ends before a link's first ranges, and the earlier marks cover the upgrade itself.

A node may return to 0.4.0 until `nodes finish-upgrade`. A tap [keeps its evidence](evidence-before-upgrade.md) before that, and a log writes segments of version 2 until a batch has some.

## Template ids of a standby (N443)

Nearer sequence numbers used to decide whose templates a standby took. They prove nothing, because each destination gets the same records. Without a common message, data now waits for the standby's own template
unless `template_ids = "shared"` is declared. The design gave the data up after the timeout. It then gets the saved template instead, unless `per-destination` is declared: a later, different definition still marks it.

## Found by the existing tests

- **Ages.** One record of an unset clock made every gap reach back for years. `combine_ages_ms` ignores an age of more than 32 days beside
  a younger one, as the tap's own marks do. The loss of such an old record is then not marked in its interval.
- **Clock steps.** Only the first message after a jump of the export time is a step. Each step begins a run.
- **A file over a live gap.** An unnamed file never joins the run of a named stream, so its resent ranges are subtracted even if they
  continue the file's own run.
- **Another address.** A standby's copy from an address that `--interface` does not name has the numbers, but none of the records. So a
  run from a new address closes an end only once it has a record of the link.

## Open

- Files of two `--exporter` names with one domain id share a decoder session, and so its rates and running totals.
