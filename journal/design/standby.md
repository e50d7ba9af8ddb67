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

## State that a new standby lacks

An audit found that a standby that started after the router's options counted sampled traffic 1,000 times too low, and that
one restarted 15 s before its takeover doubled running totals. Its decoder knew only what it had received.

- State in a blob, named by the position (not built): a second write per change, and a fetch in the takeover's path.
- State in every tenth position (not built): a standby that starts after the failure sees only the last one.
- Kept: each session's templates, options and profile in every position, compressed together with LZ4, since the line cards of
  a router are nearly equal. 0.2.0 ignores trailing bytes, so during an upgrade the new position follows the old one.

Running totals do not fit. A first total of a flow that began before the standby's last gap counts 0 and is reported.
Subtracting the standby's stale total instead would be right for most flows, but would double the others.

The first version applied the saved state only during the 5 s of overlap, which a quiet exporter misses. The handover now
stays, without judging messages, until each session has continued or is an hour old.

## Input that only one tap has

A standby discarded by arrival time alone. Sending such input beside the active tap (not built) would need a second
exactly-once position. Instead, the position lists the sequence ranges that its reader missed at a start or takeover. A
standby stops discarding there, and its own takeover sends them. A takeover clears the list, so only one spool ever fills a
range. With running totals no range is listed, because the next total includes it. Ranges lost on the network are not listed
either: one datagram would make the standby keep a backlog that delays every takeover.

A session that the active tap does not receive at all has no such range. The standby marks it through a supplement stream,
once per interval.

## A full disk

On btrfs, a store to the mapped staging file raised SIGBUS although its blocks were written before. `chattr +C` does not hold
after a snapshot, and ZFS lacks it. The file is now mapped only on ext4, XFS and tmpfs, and written elsewhere.

## The rest of a split message

One simulator seed in 10,000 lost 2% of an hour without a mark. We guessed at reordering, and were wrong: the missing bytes
were exactly half of 16 records. The standby had missed the sampling rate, and applied the saved state only at its first *new*
message. The rest of a partly saved message, and the messages that the active tap had missed, came before that.

- Every followed message now gets the templates and options that the standby lacks. Its own ones win, because the saved state
  can be from a later message. While it is still a standby it has no anchor, so it takes only templates, which also lets it follow
  running totals from its first message.
- The position has the byte sum of the rest. Any other difference of state, such as an unknown earlier total, is then a reported
  loss. Comparing only the number of records had been the root fault.

A property test that takes over after every batch found two more in 3,000 seeds. An IPFIX template message has the number of the
next message, so a standby that lacked only the last saved totals took its table as current, and counted them twice. And a spool
that took over a second time released data that had waited for a template since before its first takeover.

Left as it is: a standby that missed any message loses one total of every older flow, with a mark, because nothing says which
flows the message had. Application names stay out of the position, since one router's table is about 30 KB.

## Text on standard input

Text has no sequence numbers, so a crash lost up to 20 ms unmarked. Marking every crash would block a bill after
`zcat FILE | splitpath tap --stdin` was simply run again. The stream is now a session of the position, with the digest of its last
record. The existing wait for proof applies: that record in the next run's input disproves the gap.

## Found afterwards

- A router that meters both interfaces of a pair sends each packet twice, and a tap counts the copy that it saw first. A new
  standby could choose the other one. The position now lists that choice for the pairs that have copies.
- The missed ranges differ between links that take over at different messages, so their progress never became equal, and each
  would have decoded the spool alone. Joining a link group now drops the ranges on which they differ.
- A filled range retracts its sequence gap. A listening gap that was reported before the exporter's next message stays.
