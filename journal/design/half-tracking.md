# Which halves the interim table remembers

## Problems

| problem | how we knew |
|---|---|
| A takeover lacks the sample of halves. Starts that were first repeated across it were found one active timeout late, so the mark missed the earliest wrong interval | by reading. `starts_that_are_first_repeated_across_a_takeover_are_marked` reproduces the wrong intervals, and was only run with the fix |
| An exporter without end reasons has 74% of its records looked up while the tap learns, and 33% inserted | 130 ns per flow of a run of 110 s, 129 MiB of page faults, and snapshots of 16 to 29 MB |
| From 900,000 entries on, a generation was evicted without a mark. At 62,500 flows/s that is about half of an active timeout | by reading |
| The sample grew by 5 kB a second for an hour, which ended the [deferred spool](deferred-spool.md) after about 20 minutes | the snapshots' sizes |

## Decisions

**A mark begins at the last proof.** The profile, which the position carries, has the export time of the latest continuation with a new start.
A first repeated start marks the event times of all records since then. That covers a takeover, a thin sample and a long active timeout with one rule.

**While it learns, a busy live session omits short records.** From 32,768 entries on, it tracks the records of at least half the longest open
duration or 30 s, the sample, and the TCP records without SYN. An active timeout cuts long records, so an exporter that repeats their starts stays exact.
If the sample shows that a short record's start is repeated, the omission is marked. The records without SYN are continuations, and end the learning.

**An overflow keeps one entry in 64,** and is marked if a repeated start has waited longer than the evicted entries did.

**The sample's entries expire** after 11 minutes, unless a session has long records. It keeps one half in 64, so a busy router's has an estimated 3 MB.
The [deferred spool](deferred-spool.md#snapshots-that-outgrow-the-deferred-input) allows for up to 5 MiB.

| router, 62,500 flows/s, first 110 s | look-ups | most entries |
|---|---|---|
| before | 74% of 13.9M records | 1.8M |
| short records omitted | 1.2M | 470,000, because only long records could end the learning |

The records without SYN were added after that count. The tap's peak memory then fell [from 252 to 179 MiB](vector-staging.md).

## Options

| option | outcome |
|---|---|
| a log of all open halves, with a Bloom filter of key and start | exact for any exporter, but 46 MB for one active timeout. Not built |
| only the sample while learning, and a mark at the first repetition | a busy exporter that repeats starts would get 11 minutes of estimates at each first start. Not built |
| snapshots without the sample | the table would still reach 128 MB, and a restart would not repeat its decisions |
| a rate limit of one entry a second (`8d9011af`) | 45 kB of state, and 69.6 written bytes per flow. **Undone:** at 62,500 flows/s, 10,000 repeated starts were then usually missed, and gave wrong intervals without a mark |
| a full sample that takes no more entries | it would be a burst in each generation, so a change could be found too late for its mark |

## Limit

An exporter that repeats the starts of fewer than about 64 short records while they are omitted may go unnoticed, as under partial tracking (N792).

**With a declared or announced active timeout, every record of at least half that duration is tracked,** and the table is not cleared when the learning ends. A single repeated start is then exact,
unless its predecessor was shorter. Before, only records beyond 1.5 timeouts were looked up, so a flow's last record of 80 s under a timeout of 60 s kept its repeated start.

Without a known timeout, the same rule would need the longest observed record instead. It was not made the default:

| option | outcome |
|---|---|
| track from half of the longest record | 10% of the router style's records (60 s), and 44% of the carrier preset's without a style (15 s), instead of 1.6%. Counted on generated CSV, 235,000 and 328,000 records. At 62,500 flows/s, that is again a table of tens of MB in each snapshot |
| track from 90% of it | 7% and 34%, since the generator's flows have no pauses |
| mark a record that outlasts all earlier ones | a raised timeout, or a late scan, would mark healthy input. With the tolerance that avoids the second, most last records pass |
| a Bloom filter of key and start | about 2 bytes for each long record, but a new part of the state, and of a takeover. Not built |

A repeated start and a longer first record differ only by the earlier record, so any exact rule needs some bits for each record that a timeout can have cut.
