# A columnar decoder

## Problem

After [decoder-speed.md](decoder-speed.md), decoding and building were over half of a live tap's CPU. A prototype had halved that
with a second copy of the rules, for one-way records without `--interface`. Routers and probes, which carriers run, gained nothing
from it. The goal was 80 ns per record for all three exporter styles, with each rule written once.
**It was missed: 139 ns, from 231** (geometric means).

## Method

```sh
write_export --preset carrier --taps 1 --rate 25000 --duration 330s --start 2027-01-04T00:02:00Z --exporter-style router >router.ipfix
measure_decoding router.ipfix --interface 11 --verify
```

Both are examples, of `splitpath-generator` and `splitpath-netflow`. Each style has 15.9M records, a 60 s active timeout and one
interval boundary. The probe is read with `--subscriber-prefix`. Every variant that was verified gave 437620a's digest.
`experiments/decoder-speed/compare_decoders.rs` compares the two decoders on 20,000 random templates. All 966,309 records
are equal. For five templates, a row with two faults is rejected for the other one.

On an idle Zen 3 guest, in ns per record. Each figure is the best of three simultaneous processes, and each row includes those above.

| step | router | repeating router | probe |
|---|---|---|---|
| 437620a | 249, 256, 247 | 224, 229, 212 | 219, 227, 218 |
| columns, a selection of rows instead of copies, a table of routes, partial tracking | 143, 146, 151 | 149, 148, 147 | 165, 170, 164 |
| routes cached by slot, shorter column loops, one prefix look-up per two-way row | 136, 163, 143 | 142, 150, 144 | 153, 157, 159 |
| keys packed in three loops, one of them vectorized | 149, 153, 145 | 144, 142, 146 | 158, 165, 156 |
| staging without calls, one name for both halves | 142, 156, 142 | 144, 153, 145 | 157, 164, 153 |
| duplicates by sequence number and CRC-32 | 137, 146, 138 | 138, 137, 134 | 150, 154, 147 |
| **tracked halves selected by vector instructions** | **132, 135, 135** | **133, 139, 137** | **149, 147, 147** |
| the same for x86-64-v3 (not kept) | 129, 133, 128 | 138, 146, 127 | 149, 152, 143 |

The parts of the first step were not timed alone. The two steps in the builder removed about 70 of 1,500 instructions per router
record, which is within the noise. Skipping the look-ups while the table is empty came later, and was not timed.

## Decisions

**Partial tracking.** The first 60 s of a session cost about 70 ns more per record, because no interim record has yet shown what the
exporter repeats. A benchmark of 75 s therefore sees little gain. Afterwards an exporter that repeats nothing has one half in 64
looked up, and its state falls from 24 MB to 0.5 MB. One that repeats starts needs only the records that can open an entry, or that
are as long as the shortest one that did. With end reasons, those are very few.

**One set at a time, not many messages.** Merging three messages into one in the input file bounds that gain: 256 to 209 and 203 to
161 ns for a router, 178 to 153 and 212 to 188 for the probe, on a busy machine. By the profile, nearly half of it is per-message work
that would remain. Consecutive messages seldom share a domain and template, so the decoder would have to reorder them. The copy filter
counts the meter that it sees first, so a replay after a crash must then reorder in exactly the same way, and a standby's cannot.
A set has about 3,500 instructions of fixed cost. Sets of two records cost the same as before: 457 ns per record against 451.

**No pairing across batches.** The routers store 0.621 keys per record, and the probe, whose halves are adjacent, 0.567. So the limit
is 9% fewer entries. A held record would be behind the saved position, and would need the spool to be read again after a takeover.

**The duplicate check still covers the whole datagram.** With a new sequence number, a 32-bit checksum suffices. An exporter that
does not count gets the 64-bit hash, since 1,024 candidates would drop one datagram in four million.

## Wrong guesses

- "The ring of staged records misses the cache." Batches of 5,000 instead of 37,500 records gained 2% or less.
- "Comparing session keys is a tenth of a message." An order that compares the domain first gained nothing.
- "CRC-32 gains nothing", from the earlier measurement on Zen 5. On Zen 3 it gains 4%.
- "A loop over 64 bytes is vectorized." One comparison of the index with the row count kept it scalar.

## Distance to the roofline

The profile is flat, at two to three instructions per cycle, so only fewer instructions help.

| part | instructions per router record | estimated floor |
|---|---|---|
| per message and set | 250 | 100 |
| columns and rules | 150 | 90 |
| link selection and copy filter | 100 | 40 |
| staging | 140 | 70 |
| pairing | 90 | 60 |
| packing | 230 | 120 |

The first two rows are estimates from sets of different sizes, and the others are counts by cachegrind. That floor is about 65 ns.
The next step is to stage finished entries instead of records. Today a record is written to columns, gathered into a ring, and
gathered into columns again, with both addresses as 16 bytes throughout.
