# Live IPFIX after message runs, longer batches and sorted blocks

fb20cf84 (0.4.0) against 39a80aa2. Release builds ran alternately on an otherwise idle guest with 32 cores, the four styles side by side on 8 cores each.
Every report was exact, and 39a80aa2 marked no interval.

    splitpath bench --input ipfix --preset carrier --exporter-style STYLE --taps 4 --nodes 4 --rate 250000 --duration 150s \
        --start 2027-01-04T00:58:30Z --hot-key-share 0.1 --seed 9131

| thousand flows per CPU-second | fb20cf84 | 39a80aa2 | ratio of medians | log bytes per flow and copy | save p99, ms | tap; node, peak MiB |
|---|---|---|---|---|---|---|
| router | 625, 648, 567 | 805, 851, 778 | 1.29 | 30.2 to 23.5 | 15 to 24 | 193 to 268; 617 to 559 |
| repeating router | 649, 665, 581 | 814, 874, 793 | 1.26 | 30.4 to 23.5 | 16 to 22 | 111 to 157; 605 to 552 |
| probe | 722, 760, 677 | 802, 830, 758 | 1.11 | 32.6 to 29.1 | 15 to 27 | 183 to 245; 667 to 627 |
| no style | 519, 545, 484 | 588, 624, 569 | 1.13 | 41.8 to 36.0 | 14 to 24 | 88 to 180; 725 to 618 |

The geometric mean of the three styles rose 1.22 times, **which misses the target of 2**. The host was probably contended in the third run of fb20cf84.
The nodes' CPU time fell by 20 to 25%, and the taps' by 22% for routers, but by only 1 to 6% otherwise. Taps take 55 to 65% of what remains.

Runs of 150 s include a tap's costly first 85 s, and end before it falls back to [writing its spool](../design/deferred-spool.md).
