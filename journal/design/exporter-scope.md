# A link keeps the state of its own exporters

## Problem
One tap decodes one spool for all its links, and each link saved all of that state with each batch: see [the bug](../bugs/live-input/links-times-exporters.md).

## Decision
A position has a *scope*, which gives each sender one role.

| Role | Condition | The link saves |
|---|---|---|
| feeding | It has had a record of the link, or has relayed one of a mapped router. Permanent | everything |
| listed | A mapping or a profile of the link matches it. A profile without addresses matches by its `domains` | everything |
| omitted | Neither | nothing. The `--name` link keeps its sessions, because it counts the filtered bytes |

- A sender that stops being omitted begins with its last omitted range, so a gap across a change of the mapping keeps its mark. With a new spool, that range comes from the inherited session.
- A listed sender that becomes omitted, as at the upgrade, gets `Closure::Retired`. Otherwise a profile without addresses takes the end of its ranges for a silence.
- A takeover borrows the omitted sessions from the other links' positions, and keeps them in a file of its spool. Those links can be ahead, so the link
  also gets the records of the messages that they have saved. See [the bugs](../bugs/live-input/borrowed-sessions.md).
- The link group passes a message only to the links that need its sender.
- A link waits up to 10 s for more input while the positions of all links would exceed 32 KiB/s and an eighth of the tap's input, and its records take less than four positions. It never delays a slice.
- The coordinator counts joined ranges, so it stores a checkpoint for each hour, or for 16,384 ranges that stay separate.

## Measurements
`lm_live_links.py`, development build, one run each on a busy machine. The sizes are per node and day.

| Change | 100 links, 80 domains | 240 links, 384 domains |
|---|---|---|
| 0.5.0, from the tester | 197 GB of log, 16 GB of archive | the tap falls behind, with 9 to 14 GB of memory |
| Scope, and counting joined ranges | 18.6 GB, 0.00 GB | not run |
| Also batches up to 8 s apart | 4.8 GB, 0.00 GB | the tap falls behind, with 9.7 GB of memory |
| Also recipients for each sender | not run | 21 GB of log; the tap is current, with 0.6 cores and 2.3 GB |

The third row exits 0 in the large size too, because a tap that is behind writes little. The pytest case therefore requires current watermarks.
The applied settings that each batch has since stated raised the large size to 31 GB. Its batches ended after 4 s, once their records were as large as one position,
so they now wait for four times that, and for up to 10 s, which gives three batches for each slice. That makes it 14.8 GB, with 1.8 GB of memory.

## Options not taken
- **A link does not decode foreign messages.** It is the simplest rule, but a link that moves to another router would lack its templates, rates and running totals.
- **Omit the sessions, and borrow nothing.** After a takeover with a new spool, foreign data would wait for templates, hold every watermark, and then mark every link.
  The links' decoders would also differ for good, and never share one again.
- **Do not log the saved prefix with each append.** It repeats the position, which is half of a quiet link's log. That changes what a seal can rely on, for a factor of 2.

## Limits
- Rejected or undecodable data of a foreign router still marks all links.
- A relay that is mapped only by the addresses in its records is omitted until its first record of one of the link's routers. Only the gap just before that record is marked.
- A profile without addresses lists every sender of one of its domains, whose gaps then mark the link, as in 0.5.0.
- A profile that is declared afterwards, for an address without an interface on the link, marks the time before as `late_start`.
