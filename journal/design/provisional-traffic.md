# Provisional traffic and the alarms of a link

## Problem

In a trial as a new operator, the product showed no traffic and raised no alarm ten minutes after a cable cut. A new mapping could not be
checked for 10 to 70 minutes. Everything that users saw came from published hours, which wait for all taps.

## Where the counters are

| option | result |
|---|---|
| In the saved prefix, which nodes already report | It is in the control state, which would then grow with time, and it cannot apply a withdrawal. Rejected |
| A list in the batch header, with its own index section | Fewer rows to read, but expiry, the object store and batches of 0.4.0 would each need a second path. Rejected |
| **In each block's description (`MinuteBytes`)** | Chosen. A block's pieces end within five minutes of its own, and every selection of blocks applies unchanged |

The first counter is not stored: it is the rest of the block's total. The minutes therefore always sum to the tap's counters, also for a block of 0.4.0.
The first version divided each piece. That can differ by a byte from the formula on the whole record, so pieces of over a minute are now corrected.

## Who sums them

The leader knows the saved prefixes and their watermarks. On a query it asks the holders for the batches since its previous one, and keeps the sums in memory.
Nothing is committed, nothing runs without a query, and a new leader reads the index again from the checkpoint before the range.

Labels first came from decoding all unpublished sums on each query. By estimate, an open hour of 100 links and 3,500 applications has up to 8M cells, so that
was replaced before it was timed. The sums of ended intervals are immutable, so each is reduced to labels once. Applications were dropped for that.

## Noticing a cut

| option | result |
|---|---|
| The watermark passes an interval without records | Certain, but 7 minutes late with a declared timeout of 60 s, and 15 by default. Rejected |
| The leader compares the last minute that has bytes with its clock | It cannot tell a stopped tap or a backlog from a cut, and rounding costs a minute. Rejected |
| **The tap times its batches without records** | Chosen. It needs no declaration, and a blocked or paused tap counts no silence |

The timeout is 75 s, or twice the longest usual gap, so an exporter that sends in bursts raises no alarm. A gap that raised one counts as usual only when it recurs.
The detector's state is lost with its process: after a restart or takeover during a cut, the alarm returns only after 10 minutes.

## Measurements

All ran on three cores of a machine with a load average of 70 to 140, with three nodes. The programs are in `experiments/live-view`.

**CPU.** `time_minute_counters.rs` with and without the counters, both at once on one core, on 1.76M records of the generator's router (1.96 per flow).

| path | without, ns per record | added by the counters in five runs |
|---|---|---|
| columns (IPFIX) | 112 to 143 | 0.7, 0.7, 0.3, -0.9, 1.2 |
| rows (CSV) | 79 to 125 | 3.6, 4.4, 3.1, 2.4, 0.9 |

The medians are 1.4 and 6 ns per flow, of about 1,200 for taps and nodes together. The nodes' cost is per block and per query: see [a later trial](../measurements/live-features-trial.md).

**One run of 50 minutes** (`observe_links.py 10000`, at 23b35d87): one router with 100 links, 5,000 flows/s, a declared timeout of 60 s, and Prometheus at 15 s.

| observation | result |
|---|---|
| a cut link, whose last records came 55 s later, while another tap was stopped | the alert fired after 139 s, and an open page showed it after 141 s |
| 240 queries of 30 minutes, by the command line | median 0.06 s; at most 0.26 s, except 0.59 s for the first after the leader was killed |
| complete intervals of 80 answers, before and after that failover | all 68,236 cells equal version 1 |
| the report | 151 s after the hour's end |
| bytes sent and saved | equal; 900 samples measured and 1 partial |

That run had one label. With 100 file taps, 3,500 services and 6M flows in the open hour, the first query took 0.62 s, and later ones 0.05 to 0.48 s.
At 6M flows/s a new leader must read the indexes of far more segments. That was not timed.

**Adding and remapping** was repeated with the vector staging of 1db18768 (`observe_links.py 50000 remap`): 99 links added, and all 100 remapped three times, at 25,000 flows/s.
The bytes sent and saved were equal, and all 101 samples were measured.
With a capacity of 40G instead of 10T, as in the long run, the first link's first interval was partial: it had carried all 100 interfaces until then, which exceeded that capacity.

Each link that a tap starts to feed is a new version of the link settings. In one overloaded run, an `apply` 47 s after the one that added 99 links
was refused, because the settings had changed concurrently. That is [fixed](../bugs/cluster/n794-apply-during-activations.md).
