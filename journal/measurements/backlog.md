# Clearing a backlog

## Problem

A backlog must clear at ten times real time: 15M flows/s on 24 machines of 2 cores, each with a tap and a node. It ran
at 12.8M flows/s, and the processes used 30% of the cores.

## Wrong guess

The suspects were in the engine: the barrier between steps, fetches that did not overlap joins, and the holder of the
busiest link. Owners now start each fetch as soon as it is planned (`prefetch.md`), and the rate stayed at 12.8M.

The owners' logs showed them idle for half of each slice, waiting for a watermark. Taps of up to the mean load finished a
six-minute trace in 3 to 18 s, and the three with 2.1 times the mean load in 29 to 45 s. Those used 45 to 60% of a core. Their median
save latency was 150 to 290 ms, and an 8 MiB window per 290 ms is the rate that they reached. Two things held them back:

- A 4 MiB request often took longer than the hedge delay of 150 ms. The tap then sent a third copy over a link that was
  slow because it was full, and demoted the node, sometimes its own machine's. The logs grew by 3 to 8%.
- While owners fetched, the tap's connection got a small share of the link. The window filled and the source stopped.

The 30% was also misleading. On a busy tap's machine, the network tunnel, interrupts and the hypervisor took another 35%.

## Options

360M flows from the generator, from the first batch to the report. One run each, in this order, so the first may
also have had the coldest memory.

| tap and holder | seconds | flows/s |
|---|---|---|
| hedge after 150 ms, window 8 MiB | 28.1 | 12.8M |
| hedge 100 ms later per MiB above the first | 24.7 | 14.6M |
| that, and window 48 MiB, requests of 16 MiB | 22.8 | 15.8M |
| later hedge, and no reads from the home node of a lagging tap | 23.5 | 15.3M |
| all of these | 22.9 | 15.7M |

Chosen: the later hedge and the larger window. Requests stay at 4 MiB, so that a slow link cannot exceed the request
timeout, and the longest hedge delay is 412 ms. Batches of up to 1 MiB are still hedged after 150 ms. Sparing home nodes
added nothing to the window, and the coordinator would have to learn where each tap runs.

Alternating runs of the choice against the commit before it. The later binary also has some unrelated CPU savings (4%).

| | flows/s |
|---|---|
| before | 14.3M, 15.4M, 14.5M |
| after | 15.7M, 15.8M, 16.6M |

So the first comparison overstated the gain: it is about 9%, and the spread between runs is nearly as large.

## The window's cost

In a replay of 20M flows, each of 24 taps then kept most of its input in fresh memory. The window now starts at 4 MiB
and grows by an eighth of the saved bytes, which lowered a tap's page faults from 37 to 28 MiB. The rates above were
measured before that change.

## What limits it now

The busiest tap generates and encodes on one thread, which takes 9 to 12 of its 20 s, on a machine that also joins and
serves. The next step is to encode batches on a second thread, or to give that link a larger machine.

[vector-join.md](../design/vector-join.md#a-backlog-on-more-cores) compares nodes with 2 and 8 cores.
