# Vector instructions in the live tap

## Problem

After [columnar-decoder.md](columnar-decoder.md) and [spool-speed.md](spool-speed.md), a live tap reached 1.46 times nfcapd's rate.
The goal was to make it 1.7 times cheaper than `b970687`. **That was missed: it is 1.12 times cheaper.** Decoding and building alone are
1.23 times faster.

`scripts/measure_live.py` fed release builds one export at once, for 300 s at 62,500 flows/s, on a busy Zen 5 guest. There was one run, and all
results were exact. The new build precedes the XXH3 change, and includes the sender's changes with batches of 1 s.

| CPU-seconds in the tap | new | `b970687` | nfcapd |
|---|---|---|---|
| router | 12.70 | 14.44 | 23.19 |
| repeating router | 13.22 | 14.26 | 22.66 |
| probe | 10.99 | 12.69 | 13.94 |

That is 1.58 times nfcapd's rate, against 1.41. A second run, of `quick` builds, gave 1.12, 1.10 and 1.12 times `b970687`.
Its disk filled at the very end, so most of its reports were incomplete. In that run, the router's export took 15.1 s over UDP, 15.2 s as NetFlow v9,
13.2 s over TCP and 13.3 s on standard input. The last three were exact, and so were all three styles in a repeat of 200 s.
The default batch interval later returned to 250 ms, which was not timed.

## Method

`measure_decoding --verify` ran on 14.4M records of each exporter style: 300 s with a 60 s active timeout. All variants ran at once
on one core of a busy Zen 5 guest, built with `--cfg disable_dispatch_avx512`. Only figures of one run compare, and differences below
2% are noise. Every variant gave `b970687`'s digest. `experiments/decoder-speed/compare_decoders.rs` compares both decoders and
their link selection on 20,000 random templates: all 2.5M results are equal, once both drop the repeated totals of files.

Callgrind's instruction counts and `perf`'s samples were joined by address, and grouped by inlined function.

## Each change alone

In ns per record, before and after, one run each.

| change | router | repeating router | probe |
|---|---|---|---|
| row groups are packed eight entries at a time; one look-up finds block and attributes | 166, 153 | 178, 163 | 208, 200 |
| columns in groups of eight rows, rules compiled for AVX2, staging without a temporary, shorter link selection | 176, 161 | 171, 153 | 177, 162 |
| a bit set of a template's targets; text checked without branches | 122, 120 | 119, 116 | 143, 138 |
| one byte shuffle takes four fields of a row; no look-ups in empty sampling tables | 202, 196 | 125, 125 | 173, 175 |
| one session look-up per message, timed together with the vector hashes below | 151, 149 | 170, 171 | 170, 167 |
| keys for long attributes, timed together with the early prefetch below | | | 167, 167 |
| **all, with XXH3 instead of CRC-32 for duplicates** (three runs) | 129, 105; 124, 99; 157, 125 | 119, 95; 116, 93; 181, 145 | 123, 100; 133, 110; 173, 144 |

The fourth row also includes the tags of cut records, which arrived meanwhile and cost about 1%. XXH3 takes 3.9% of the samples where CRC-32 took 5.2%.

Outside the decoder:

| change | before, after |
|---|---|
| no poll and no allocation per drain; receiver on an idle Zen 3, ms per second | router 16.3, 15.2; probe 11.4, 10.6 |
| `recvfrom` into the frame instead of `recvmmsg` and a copy; receiver on Zen 5, ms in 45 s | router 539, 535; probe 452, 439. Kept, because it removes most of the socket's unsafe code |
| a spool entry is parsed once per drain | not timed; it was 2% of the decoder's thread |
| the builder's changes for files, `measure_input`, ns per record | binary trace 93, 88; CSV 272, 259 |

## Tried without gain

The patches are in `experiments/decoder-speed/`.

| attempt | result |
|---|---|
| 16 filter bits per bucket of the interim table, to skip most misses (`bucket-filters.patch`) | 4% slower. At 1 to 2 MB, the filters miss the TLB as the buckets do |
| prefetching each bucket while the next key is hashed | router 153 to 164. A prefetch that misses the TLB blocks retirement, so only adjacent ones overlap |
| other receive calls in a program that does nothing else; idle Zen 3, ms for 55,000 datagrams, 6 to 12 runs | `recvfrom` 79 to 98, `recvmmsg` 79 to 101, io_uring 80 to 92 |
| huge pages | 144 to 148, 131 to 127, 155 to 156 |
| counter widths from floating-point exponents (`vector-mantissas.patch`) | 48 instructions per record instead of 47 |
| vector hashes for pairing (`vector-pairing-hashes.patch`) | 6 instructions fewer and more time, since the table's misses no longer overlap with hashing |
| separate loops for placement and staging (`two-staging-loops.patch`) | 1 to 4% slower |

## Wrong guesses

- "Vectorized packing halves the builder." It gained 8% of decoding and building. Staging and pairing are scalar look-ups.
- "Shuffles make field extraction nearly free." A message has 14 to 22 rows, so each column's 20 to 30 instructions of set-up remain.
- "A record stays in registers." A cold closure took its address. In one build, an unaligned store to that copy crossed a page of the
  stack, and took 30% of the trace decoder's time.

## Profile and distance to the roofline

A router's export on an idle Zen 3, in the steady state, after the first three changes. The floors are estimates.

| part | share of the tap | floor, in the same unit |
|---|---|---|
| kernel: receiving, and 50 wake-ups per second | 27% | 23 |
| framing and CRC-32 | 7% | 4 |
| per message: spool entry, session, sequence, progress, sampling, coverage, duplicate hash | 21% | 8 |
| columns, rules, link selection and the copy of the set | 16% | 8 |
| staging, pairing and packing | 18% | 11 |
| spool writer, sender, and the decoder thread's system calls | 11% | 8 |

So the floor of this design is about 1.8 times cheaper than `b970687`, and the goal needs nearly every part at its floor. A router
record still takes about 770 instructions to decode and build. In a run of 300 s, the full tracking of the first 85 s adds a fifth,
most of it in TLB misses.

## Next steps

1. **Convert the rows of many messages at once.** This is the only way to spread the 4,000 instructions that each message executes once,
   and to overlap more look-ups. Consecutive messages seldom share a session and a template, so rows must be reordered. The order must stay a
   function of the spool, so a group has to end with a drain, and a batch only between groups. That changes split frames and takeovers.
   Estimate: a tenth of the tap.
2. **Receive without per-datagram buffers.** The kernel's time is serial cache misses on buffers that another core wrote, and a tenth of it is
   interrupts that return them to that core. `UDP_GRO` or `AF_XDP` would avoid both, but neither helps on loopback, so neither was built.
3. **Checksum each datagram once.** Four bytes after the entry can cancel its CRC, so that the frame's checksum is the datagram's. Estimate: 1.5%.
4. Pairing across batches was not built, for the reason in [columnar-decoder.md](columnar-decoder.md). Longer batches recover a part of it.
