# Block format: 40 bytes and 150 ns per flow

## Problem

Every record is encoded once, sent and synced twice, and decoded at least once. The peer trace has 2.125 records per
flow. With a key and a name in each record, a paper estimate gave 67 bytes per flow; the target is 40, or 18.8 per record.

## Method

One 32-core AMD EPYC VM, shared with builds (load average 10 to 200), without hardware counters. The same binary varied
by a factor of two between minutes, so only alternating runs are compared, and instruction counts come from cachegrind.

- *Stage* figures: the example `measure_input` on 500,000 records of the busiest link, best of 7 or 15 runs.
- *System* figures: `perf` samples of `splitpath replay --nodes 4` on the 20M-flow binary trace, without the kernel's
  clearing of fresh pages, which cost 20 to 360 ns per flow depending on the host. Every report was exact.
- *Real-time* figures: the peer generator at 1.5M flows/s, busiest link, cut into batches of the given length at 140,000
  records/s. Bytes per record are multiplied by 2.125. Batch headers (about 100 bytes) are not included.

## Rows against columns

| design (commit subject) | bytes per record | encode, decode instructions | decode ns |
|---|---|---|---|
| bit-packed rows ("record: add the batch builder and the bit-packed block codec") | 18.9 | | 22 |
| fewer stream operations ("record: pack mantissas in groups of three ...") | 18.9 | 345, 326 | 19 |
| times as differences ("record: store times as differences between entries ...") | 18.1 | | 18 |
| **columns** ("record: store blocks as SIMD-packed columns ...") | 17.9 | 157, 157 (plus the SIMD packer) | 11 |

Columns won at equal size. Byte and packet counts stay variable-length, since one heavy-tailed value would widen a whole
chunk of 128. Addresses keep only the bits that vary in a segment, inside and outside address apart. That suits the
peer trace, whose servers lie in one /15; with servers all over IPv4, expect about 2 bytes more per key.

Exporters write in order of `end`, so `end` minus the previous `end` is nearly free, whereas `start` costs 15 bits.
Each segment picks one of the two. Alone, this saved 0.8 bytes per record, and 1.25 in real time.

## Each part alone

The patches in `experiments/block-format/` apply to "fuzz: add targets for frames, batches, checkpoints, records and
NetFlow". System ns per flow, three rounds; the very first run fell into a load spike.

| variant | taps | nodes | bytes per flow | at 250 ms |
|---|---|---|---|---|
| **as built** | 475, 205, 203 | 839, 355, 347 | **38.1** | **35.7** |
| no pairing (LZ4 then applies to most blocks) | 219, 225, 219 | 431, 451, 444 | 42.0 | 41.4 |
| LZ4 never | 196, 202, 208 | 339, 354, 361 | 39.5 | 44.3 |
| LZ4 always | 223, 215, 219 | 350, 337, 351 | 31.7 | 35.7 |
| no name dictionary, LZ4 never | 191, 194, 199 | 373, 380, 390 | 52.5 | 57.8 |

- **Pairing** saves about 110 ns per flow, mostly on the nodes, which hash, move and match one key instead of two. It
  only stores two records under one key, so it is exact. Classifying at the tap and sending totals was not built: a tap
  cannot know that no other tap has a record of that key, and corrections need the records.
- **The name dictionary** saves 13 bytes and about 20 ns.
- **LZ4** on every block would cost about 12 ns (2%) for 6.4 bytes. We chose CPU, and compress only blocks above 19 bytes
  per record. Those are the real-time ones, which also cross a real network. For the names of 250 ms batches, per record:
  raw 5.9 bytes; LZ4 2.2 bytes for 12.6 + 1.5 ns; zstd level -1 1.8 for 16.6 + 4.8; zstd level 1 1.55 for 21.1 + 4.8.

## Batch size

| batch interval | 10 ms | 20 ms | 50 ms | 100 ms | **250 ms** | 65,536 records |
|---|---|---|---|---|---|---|
| keys per record | 1.00 | 0.99 | 0.95 | 0.90 | 0.77 | 0.70 |
| bytes per flow | 47.3 | 44.4 | 42.1 | 40.0 | **35.7** | 38.4 (less LZ4) |
| without LZ4 | 58.4 | 55.9 | 52.7 | 49.8 | 44.3 | 41.3 |

The halves of a flow end 5 to 255 ms apart, so short batches cannot pair them, and **below 100 ms the target is missed**.
Dictionaries across batches could recover some of that, but a block would no longer be readable alone, which repair, retention
and reads by slice rely on. save-protocol.md has the save latency for each interval.

## Export order

`splitpath bench` sends a flow's halves together when it starts, which is the best case. An exporter sends a record when it
ends, so one batch has records of every slice within the export timeout. The example `measure_export_order` sorts the
generator's records both ways. Bytes per flow on the first link, at 1.5M flows/s, **with** batch headers:

| trace and order | 10 ms | 50 ms | 100 ms | **250 ms** | 1 s | blocks per batch at 250 ms |
|---|---|---|---|---|---|---|
| 24 taps, by start | 31.3 | 30.4 | 28.3 | 25.8 | 24.0 | 1 |
| 24 taps, by end, 60 s timeout | 34.3 | 31.0 | 28.4 | **26.2** | 24.2 | 3 |
| 24 taps, by end, 30 min timeout | 38.2 | 32.7 | 29.6 | **26.4** | 24.0 | 46 |
| 240 taps, by end, 60 s timeout | 53.3 | 33.8 | 33.7 | **30.2** | 26.3 | 3 |
| 240 taps, by end, 30 min timeout | 58.1 | 38.6 | 37.6 | **32.6** | 27.4 | 21 |
| 24 taps, by end, 3% one-way flows instead of 35% | 41.0 | 36.5 | 33.2 | 30.3 | 27.6 | 3 |
| 24 taps, by end, 90% split | 36.4 | 32.1 | 32.7 | 31.5 | 29.9 | 3 |
| 24 taps, by end, names that never repeat | 41.9 | 36.0 | 34.6 | 33.2 | 32.6 | 3 |

We expected the small blocks of long timeouts to break the target. They cost 0.6 bytes, because few flows are long.
The generator has 1.73 records per flow and fewer distinct names than the peer trace above, hence the smaller figures.

## Cache misses

After the columns, table look-ups were the largest cost of a tap: 100 ns per flow, mostly waiting for memory.

- A fixed pairing table of 16,384 slots left 0.85 keys per record on a real-time link, which has about 18,000 first
  halves in flight. 131,072 slots gave 0.76, but were slower on ordinary links. Table and window now follow the measured
  distance between halves, and segments are packed as they leave the window: 2.9 to 0.5 simulated L2 misses per record.
- Queueing 128 records and loading their slots in one loop ("record: queue records so that their table look-ups
  overlap") gave 100 to 74 ns per flow in the system. In the single-process stage benchmark it gave **nothing** on an
  ordinary link (111 against 114 ns per record, medians), and would have been dropped on that evidence.

Batch building then cost about 100 ns per flow in the system. tap-speed.md describes the design that replaced the queue.

## Wrong guesses and bugs

- We expected 130 instructions per entry from the row codec and got 550: bounds checks, spills and variable shifts.
- `-C target-cpu=x86-64-v3` gained 2 to 5% in most comparisons, which is not worth excluding processors.
- A batch was bounded only by its record count. 65,536 records with three distinct 254-byte values each made 51 MB,
  which every node refused, forever. The builder now also counts bytes.
