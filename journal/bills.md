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

Raft holds contracts and bills as opaque documents, which keeps decimal arithmetic out of the control crate. They are left out
of the state that taps fetch.

## A change within a month

One percentile for the whole month would charge the days before an upgrade for the traffic after it, at burst prices. Each set
of terms gets its own percentile.

## Adjustments

Issuing one automatically for each correction would turn a trickle of late records into dozens of credit notes. The pending
adjustment is computed on request and has its number, and a planner issues it. A list of bills reads samples only for those
whose versions or settings differ from the frozen ones.

## Speed

Comparing two months of a group of all 24 links took 1.33 to 1.76 s, against 0.27 to 0.41 s without a link filter. A filter
decodes 19,200 cells per hour instead of 400. The allocator was the first guess, and was not the cause. A group with more than half
of the links now subtracts the others from the rollup of all: 0.39 to 0.45 s. That leaves 12 links as the slowest case, at 0.86 to
0.99 s on a busy machine.
