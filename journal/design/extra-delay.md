# A live tap absorbs steady lateness

## Problem
In a prototype's runs on 0.2.0, one late record in 100 cost the nodes 61% more CPU, and one tap that was two minutes late 196%.
Each hour got three versions. A later watermark makes such records ordinary input.

## Options
- The largest lateness of the last two hours (the prototype): one stray record delays every report, and a restart forgets it.
- A percentile over two hours (not built): after two punctual hours, a share of 1% would take about two minutes to count.
- A field in the batch header (not built): it changes the log's format for 24 bytes that only taps read.
- Kept: counts by slices of lateness over 15 to 30 minutes, from the headers of the blocks, so a record costs nothing. Only the
  resulting delay is saved, in a trailer of the position that exists only while there is a delay.

The threshold of 1 in 50,000 lies between two cases. With 1 record in 1,000 spread over two minutes, the last slice has 1 in
8,000, and must be covered. With 1 in 10,000 spread over 30 minutes, the minutes 2 to 5 have 1 in 100,000, and that hour needs a
correction anyway.

A record that is late for a slice that is still open adds one more slice. Lateness that grows gradually is then covered before
any slice closes too early. The price is up to 30 s of needless delay until that estimate expires.

## Measurements
`bench --nodes 3 --taps 24 --rate 40000 --preset carrier --hot-key-share 0.1 --real-time`, ten minutes across a close, `quick`
builds. The three cases of a seed ran simultaneously on a busy 32-core Zen 5 guest. Seed 1 precedes the division of corrections
among the owners, so it has this change alone. All twelve runs were exact, with one version.

| seeds 1 to 4 | no late records | 1 in 100, up to 2 minutes | one tap, 2 minutes |
|---|---|---|---|
| node CPU, s | 125.6, 142.4, 136.5, 124.5 | 125.9, 141.8, 132.9, 124.5 | 130.8, 144.6, 136.3, 127.8 |
| node memory, MiB | 638, 636, 623, 583 | 679, 676, 664, 679 | 697, 724, 692, 688 |
| last watermark to report, s | 0.6, 0.6, 1.1, 1.2 | 0.5, 0.4, 1.0, 1.0 | 0.6, 0.4, 0.9, 0.9 |
| end of the hour to report, s | 31 | 181 | 181 |

CPU meets the target of +5%. Memory meets +15% in three seeds, and misses it in the fourth, at +16% and +18% over an unusually
low base. Each run has one onset in ten minutes. A whole hour was not run, and the extra memory was not profiled.
