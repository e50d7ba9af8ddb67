# Bills

## Problem

A statement had a rate, but no money. An issued bill must never change, although its hours can be corrected.

## Freezing the samples

| option | size of a month | verdict |
|---|---|---|
| copy the samples into Raft | about 110 kB, estimated | 150 bills would fill one 16 MiB message |
| copy them into blobs or publications | the same | needs its own repair, retention and backup |
| store the publication number, the terms and the link settings | a few hundred bytes, estimated | chosen |

Published versions never change, so they already are a frozen copy. Each reading of a bill recomputes the samples and checks
their digest. The amounts are stored, so a later change of the arithmetic cannot alter them.

The version number of the link settings was not enough, because only 512 versions are kept. The bill has its own copy, clipped
to its links and period. It also stores how far its period was published: an hour that later closes without records has no
publication, and would turn from unpublished into unmeasured.

Contracts and bills are opaque documents of the archive, which keeps decimal arithmetic out of the control crate. In 0.2.0 they
were in the Raft state, with a limit of 8 MiB.

## A change within a month

One percentile for the whole month would charge the days before an upgrade for the traffic after it, at burst prices. Each set
of priced terms gets its own percentile. Dividing at every change was wrong: a ratio limit has no price, but changed the total.

## A history for each term

In 0.2.0 a change replaced all later terms, so backdating a ratio limit erased later prices.

| option | verdict |
|---|---|
| apply the named terms to all later periods | today's price would erase the one scheduled for July |
| apply each until its value next differs | needs no new format, but setting today's price to July's by mistake, and correcting that, erases July's |
| store the changes themselves, and fold them | chosen |

## Naming what was seen

A compare-and-swap on the billing version would refuse a draft whenever any other bill is issued, and would miss a correction.
The digest covers the charges and the samples' digest instead. It leaves out the publication number, which another link's
correction raises. A repeated request computes the same digest from its own result, so a retry succeeds.

## Adjustments

Issuing one automatically for each correction would turn a trickle of late records into dozens of credit notes. The pending
adjustment is computed on request and has its number, and a planner issues it.

A list of bills used to read a whole month for each bill whose publication number differed. One late record made that 240
passes over 240 links. The node now compares the two versions of each corrected hour by link, reads a month once for up to 64
changed links, and caches both results.

## Speed

Comparing two months of a group of all 24 links took 1.33 to 1.76 s, against 0.27 to 0.41 s without a link filter. A filter
decodes 19,200 cells per hour instead of 400. The allocator was the first guess, and was not the cause. A group with more than half
of the links now subtracts the others from the rollup of all: 0.39 to 0.45 s. That leaves 12 links as the slowest case, at 0.86 to
0.99 s on a busy machine.
