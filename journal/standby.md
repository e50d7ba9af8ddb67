# Standby taps

## Problem
A spool position means nothing on another host. The standby's copy of the export has other source ports and another order,
and lacks other datagrams. It must still skip exactly what the active tap saved.

## Options
- Arrival times (not built): clocks and paths differ by milliseconds, and a busy link sends seven datagrams in one.
- Digests of all recent messages (not built): a reordering window of 2 s would put 14,000 of them in every batch header.
- Sequence numbers alone (not built): they wrap, restart, and are constant on some exporters, and they cannot show that two
  copies are the same export.
- Kept: each session's sequence tracker with its open gaps, and the digests of its last eight messages. The digests find an
  *anchor* in the standby's spool, which identifies the session under its other port. Numbers decide only within 5 s of it.

The standby's session then adopts the saved tracker, so it reports what neither tap had, with its size. A replaced host
with an empty spool gets its loss report from the same code.

Failure detection uses no lease. The standby asks the stream's nodes for the writer's next append. A wrong decision is
safe, because a takeover is an ordinary fence and seal.

## What the seeded tests found
Three exporters, shuffled and lossy copies, wrapping numbers and about 25 takeovers per seed:

- An anchor in a part of the spool that this tap had itself saved was never passed, so later messages looked saved.
- Reporting open gaps at each process start settled numbers that were still in flight.
- The newest number's digest had left the list of eight after heavy reordering, and its message was saved twice.
- A returning host took its unread input as unsaved, although a third run had saved it.
- A standby that received nothing took over without any mark.

The simulator found that a takeover inside a message that spans batches dropped the rest of it. It also found
two double counts: equal template messages of two routers gave one the other's anchor, and saved messages that a full spool
delayed by over 5 s looked new.

## Under load
140,000 records/s for 70 s to two taps on one busy host, one run: the active tap was paused, resumed, and its successor was
killed. The watermark moved again after 8.0 and 7.1 s. All 9.8 million records counted once, with no defect. The standby's
spool held 176 MiB, and it used 55% of the active tap's CPU.

## A tap that saves, but too slowly

In the promise audit, an active tap on a disk of 2 MiB/s saved a batch every 11 to 17 s, just inside the standby's 20 s
timeout, while its socket dropped 18% of an interval. A shorter timeout would only move that boundary, and the standby cannot
fill a gap that later saved messages have passed. So the active tap decides: when a receiver has waited 250 ms for buffer space,
it stops saving for 10 s, before anything behind the gap is saved. Without a healthy standby that pause is pure cost, so it
happens at most once in five minutes.

## A restart of the active tap

A restarted process took over at once, so the datagrams of its downtime were lost although the standby had them: 40 of 120 flows
in the test. It now leaves the standby `HANDOVER_DELAY` to take over, and the test loses none.
