# The format of live flows, and checkpoint part 4

## Problem

A live flow took 35 bytes, or 59 for IPv6, and a checkpoint stored it without its fingerprint. Loading or filtering a part therefore
decoded and hashed every flow. In half of a tenfold flood, with 715 MB of checkpoint on each node, a correction's stage for 400 keys
took 4.5 to 5.9 s if it began at that checkpoint, and 0.25 s if it did not. The whole flood's report had missed its 30 s.

## Design

One encoding serves memory, spill files and checkpoints.

| column | bytes | content |
|---|---|---|
| fingerprint | 4 | 32 bits of the key's XXH3, as before |
| id | 13 | an IPv4 key itself, or 104 bits of the AES-128 CBC-MAC of an IPv6 key |
| state | 8 | two times of 20 bits, 10 bits of flags, whether it is TCP, and 13 bits of label |
| extension | 5 and its content, only for the last flows of a run | name digests, a label beyond 4,096 classes, a pending join, a kept key |

- **An IPv4 key has exactly 104 bits,** so it needs no digest. The cipher runs only for IPv6 flows that are stored or found.
- **Two times suffice.** TCP needs the end of each side, and other protocols the start and the end.
- **The secret is new.** The hash seed has 64 bits and XXH3 does not hide it. The coordinator commits 128 random bits at cluster version 5,
  before it plans a new cluster's first step. A run's header has 32 bits of a digest of a fixed key, so a wrong secret is an error and not a wrong label.
- **Until the secret exists,** an IPv6 flow's extension has its key, and the joiner writes part 2, which 0.4.0 reads. The join is the same. When the
  secret appears, each owner loads its last checkpoint again, which converts it.
- **`KeyHash` is unchanged,** so old key lists, filters and patches need no conversion.
- **Room for more dimensions.** A reader ignores the bytes after a run's last column. The links of a split flow's two sides fit there, as a column
  of 4 bytes per flow. What decided a label depends only on the rule, so it can be such a column over the part's classes, with no byte per flow.

A pair of keys collides with probability 2^-104. At 15M flows/s, a year has 4.7·10^14 keys, each against at most 9·10^9 live flows: 2·10^-7, before the
40 bits of hash that must agree too.

## Result

Half of that flood, `scripts/measure_flood.py --duration 300 -- --hot-key-share 0.1 --late-one-in 1000 --lateness 1m`, on three shared cores with the
data on tmpfs. One run each, at different times and with different disk budgets, so they compare only roughly.

| | disk budget, MiB | the closing hour's stage from the last checkpoint, s | report, s | peak MiB | CPU-s per node | exact |
|---|---|---|---|---|---|---|
| part 2 | 2,700 | 2.2 to 2.5 | 3.1 | 516 | 45, 38, 39 | no: the full disk expired the log, so late records were not joined |
| part 4 | 6,000 | 1.2 | 6.7, of which 5.7 for a correction that began at the close | 491 | 33, 31, 30 | yes |
| part 4, the final join, and `--restart-at 150` | 6,000 | 1.8 | 7.0 | 528 | 50, 26, 49 | yes |

**The whole flood was not run again.** Decoding was a smaller share than we had guessed: filtering an uncompressed part is only 1.6 times as fast, because its
frames are still validated. In the profile of the second run, decompression was the largest cost of a correction, and a later stage at the lowest priority still took
7 to 10 s. Sections that are compressed one by one would let a filter skip the rows.

## Options

| option | bytes | verdict |
|---|---|---|
| The fingerprint as a part of the digest | 20 to 21 | Holders select a correction's keys by fingerprint, so they would run AES for every record of a scan. Old patches name keys by XXH3, and could not be applied to digests. It saves 30 MiB at 62,500 flows/s |
| Counting the XXH3 bits towards the 104 | 20 | XXH3 is no pseudorandom function |
| SipHash or BLAKE3 | 25 | Five or more dependent rounds for each 8 bytes, or one 64-byte block, against three AES blocks that overlap between flows. Not timed |
| An index of pages by fingerprint in a part | | A blob is verified whole, and late records have keys in most pages |
| No checkpoints from upgraded nodes until version 5 | | Retention would stop, and a failover would repeat all work since the upgrade |
| **The table above** | **25** | |
