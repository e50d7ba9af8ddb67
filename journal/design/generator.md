# A stateless trace generator

## Problem
Load tests run up to 240 taps on separate machines, at up to 625,000 flows per second each, and kill them. So a tap must
generate only its own records, agree with the other taps on split connections, and resume anywhere. The ground truth
must not come from the join.

## Options
The first three were rejected on paper and not built.

1. Every tap generates the whole trace and filters it: 240 times the work.
2. A timer heap of open connections. At 625,000 flows/s it holds millions of entries, and a restarted tap has to replay
   up to an hour to rebuild it.
3. Emit all of a connection's interim records when it starts. No state, but each batch then spans up to 120 slices,
   unlike a real tap's, which would distort the batch format's figures.
4. Kept: a connection is a pure function of (seed, population, index), and its index gives its start time. Interim
   records come from generating the connections of one, two, ... export timeouts ago again. Populations are split by
   duration, so only the 3% of long connections are revisited. A split connection's server link is its client link
   rotated by a random number of slots, which the server's tap can invert.

Option 4, in ns per flow with the ground truth counted (`measure_generator`, busy 32-core EPYC VM):

| trace, at 1.5M flows/s | 32,768 records per read | 1,024 records per read |
|---|---|---|
| 24 taps, 4 minutes, three runs | 87, 90, 138 | 111, 111, 124 |
| 240 taps, 1 hour, one run | 84 | 137 |

Small reads cost more because each read visits every (population, age) pair.

## Keeping the truth independent
The generator never assembles flows. It builds connections so that the flow rules must see each as one flow: client
endpoints are a bijection of the index, clock skew is at most 20 s, reused keys wait for the skew, and a hot key has
keepalive records. Volume rules compare with 50%, and the data half is at least 12 times the other, so that the skew
cannot change the label. The price is that late joins and idle resumption are not generated.

Six traces (default; 20 s skew with link failure, hot keys and site bypass; 30-minute, 21-second and 1-second export
timeouts; 30 sparse days; 1 to 240 taps) were compared with a single-process Python implementation of the flow rules.
No counter differed.

## Making it cheaper
Its CPU counts in load tests. A third of the profile waited for the floating-point chain that gives an arrival time. Computing
arrivals in a loop of their own, skipping connections that have ended before an interim record, and exporting each half with
a constant index removed 13% of the instructions (cachegrind). `measure_generator` took 1.40, 1.20, 1.62 s against 1.49,
1.32, 1.72, run at once on one core. The rest is mostly about 15 random draws per connection. Fewer draws would change
every seeded trace, and with it the workload of every test, so the records were kept identical.

## Exporter styles and lateness
The tap patches gained 1.27 times on the carrier preset and 1.10 on another export, so one style is no basis for tuning. A style
is a setting of the trace and not only of the encoder, because the ground truth depends on it: a router's records have no
names, and a two-way record has one start. Labelling all of a router's named services `other` was the least code, but it
would have made classification and totals cheaper than they are, so they get prefix rules instead.

The late source used to generate each tap twice, which doubled the generator's CPU on the busiest machines and allowed one
delay only. It now holds the late records in memory. Its last late records all had the final watermark, and so one send time:
that alone was the 897 ms save latency on five nodes (2,414 to 37 ms without it). `bench` now sends them on time.
