# Hot keys

## Problem

A tunnel without ports has one flow key, and so one owner. With 90% of the records on one key, that owner reached 7 GiB: it
received every entry of two slices, decoded them all and sorted them.

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| option | result |
|---|---|
| The owner streams over the key's entries | The frames of two slices still grow with the key's records. |
| Holders combine only keys that the owner reports as labelled | The flow's first two slices are not bounded. |
| Holders combine only records with equal starts | Always safe, but leaves up to 30,000 records per side, attributes and chunk. It is the rule for TCP. |
| **Holders combine overlapping records, and measure a head's volume on request** | Needs no state at the holder. |

Without TCP, a flow begins only after the previous one's latest end, so no record of any tap can separate two overlapping records.
With TCP, the other side's SYN can.

The wrong guess was that sums, a latest end and flags are all that matters. A head's volume rounds each record's share
separately, and a holder cannot know where the head ends. Flow boundaries need no lookahead, however. So the owner finds those
heads when a step's input arrives, while its reads are still in the plan, and stores the holders' answers in its checkpoints.

## Result

In `input_of_a_hot_key_does_not_grow_with_its_records`, 120,000 records with 60,000 names of 207 bytes reach the owner as less
than 10 kB. With `--rate 30000 --duration 60s --hot-key-share 0.9 --hot-keys 1`, no node exceeded 1,536 MiB; the peak itself and the
CPU time of combining were not recorded.

A TCP key, or one with distinct attributes in every record, combines less. Its owner's input then still grows with its records.
