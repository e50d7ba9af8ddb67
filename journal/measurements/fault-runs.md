# Faults on separate machines

The runs use the [fault harness](../../docs/internals/fault-test.md) on virtual machines with 2 AMD EPYC cores and 8 GiB, whose network is a
tunnel that shares those cores. Unless data was released, every hour equalled the ground truth as version 1, and every
recorded history passed all checks. Each configuration ran once, and unless noted on a development build that preceded
the last changes to hedging and checkpoints. The [simulator](../../docs/internals/testing.md#simulator) covers overlapping faults.

## Random faults

Nine machines each ran a node and a tap, and sent 12 hours of traffic at 411,000 flows/s: 518,395,057 flows. 67 faults
came in 20 min 46 s, about 7 s apart.

| fault | count |
|---|---|
| power loss of one machine, which drops unsynced writes | 12 |
| power loss of all machines | 5 |
| a voter's machine destroyed, with its tap | 1 |
| SIGKILL; pause of a machine's processes | 3; 4 |
| two-way; one-way partition, of up to five machines | 12; 13 |
| disk limited to 20 operations or 1 MiB a second; disk full | 12; 2 |
| 10% packet loss with 100 to 200 ms of delay | 3 |

## One node fails

Five nodes took 312,500 flows/s in real time from taps on three other machines. Each fault lasted 9 s, and the next came
13 s later.

| fault | count | of them on the leader | p99 save latency | worst save latency |
|---|---|---|---|---|
| none | | | 56 ms | 205 ms |
| SIGKILL | 5 | 2 | 163 ms | 209 ms |
| pause | 5 | 1 | 162 ms | 234 ms |
| cut off | 5 | 4 | 178 ms | 432 ms |

At commit a523f5e, `splitpath bench` ran 1.5M flows/s on 24 such machines. One node was killed and restarted, and later the
leader was paused for 25 s, from 0.5 s before the watermark that closed the hour. The worst save latency was 463 ms, and the
report followed 11.0 s after that watermark. With the leader killed instead, on the five nodes above, it took 8.3 s.
In the [audit](promise-audit.md), where event time ran 30 times faster, a paused leader delayed one report by 22.6 s,
which misses the target of 15 s.

A tap had three nodes then, so a batch waited while two of them were slow. It now has [four](../design/zones.md).

## Membership changes

Six machines took 360,000 flows/s from taps on two others. The added nodes were second processes on the same machines.

| change | partitions moved, of 4,096 | worst save latency |
|---|---|---|
| none | 0 | 114 ms |
| rolling restart | 0 | 77 ms |
| 6 to 12 nodes | 2,674 | 76 ms |
| 12 to 6 nodes, in 4.4 s | 2,048 | 61 ms |

Half of the partitions must move each way. Growth moves more because nodes join one after another.

## Other faults

| fault | result |
|---|---|
| the leader's clock steps by +400 and -800 days, and it restarts | worst save 45 ms, report after 0.6 s |
| the leader's disk is full for 65 s | it resigns; worst save 45 ms, report after 0.5 s |
| power loss of a live tap with 1,027,521 unsent records in its spool | all are counted once |
| both holders of a tap's batches are destroyed | the hours block; after the release they lack exactly the 1,592,363,384,159 bytes that were named |
