# Ambiguous input: state the assumption, and let a profile settle it

## The problem

Some exports have two readings with different bytes, and nothing in the messages tells them apart. Up to 0.4.0 the decoder chose one,
and marked an interval only if a heuristic found a contradiction. The default options gave these *complete* statements:

| input | error |
|---|---|
| running totals in element 1 | 30 times the bytes |
| two meters without element 61 | twice the bytes |
| a counted meter that sees 1 of 20 flows | 95% missing |
| a sampler that is never announced | a hundredth |
| a rate that changes before its second announcement | 10 times the bytes |
| a backfill over a live tap's first deltas, with repeated starts | those deltas twice |

The notes in `journal/bugs/` proved several of them unfixable: two equal inputs need opposite results. They are fixable if the operator can be asked.

## The decision

The decoder still chooses the most probable reading, but saves that choice as an `Assumption` with its records. The coordinator marks the
records until a profile confirms it. A profile also steers the decoder, so declared input is exact.

| input | detection | assumption |
|---|---|---|
| two meters | both points have records in one interval of a link's direction, or the copy filter drops one (`link/meter_choice.rs`) | the set of `meter` values that count the same records |
| equal records | a hash sample; 8 copies or 100 kB, at a share of 1 in 64 (`link/equal_records.rs`) | `meter = "both"` |
| sampled or single-packet copies | the same sample, in windows of 16 copies: concurrent records of one flow with rates within a factor of 2, at 1 in 8 bytes; single packets that are there exactly twice within 500 ms, at 1 in 3 | `meter = "both"` |
| totals in element 1 | 256 sampled halves; +1 for growth, -4 for a decrease, decisive at 16 (`ambiguity/growing_deltas.rs`) | `counters = "deltas"` |
| a total without a predecessor | no active timeout is known, or the total outlasts it | a least `active_timeout` |
| a delta without its predecessor | starts are repeated, no timeout is known, and it outlasts the deltas that have one (`ambiguity/cold_deltas.rs`) | cold: only a resend lifts it |
| an unknown, unsupported, overdue or changed rate | the existing warnings, and any two different announcements | `sampling_interval` |

## Options, and what failed

**Assumptions inside message ranges.** That was the plan. But a changed rate shows only at the next announcement, totals only after several
records, and nfdump's rows have no messages. So an assumption has its own export and record times, and can reach back. It cannot be
retracted, so each detector waits for evidence before it states one.

**Only `ingress`, `egress` and `both`.** The copy filter chooses for each interface pair, by which meter reports first. On an ordinary router that
meters everywhere in both directions, it thus counts a mix, and neither `ingress` nor `egress` could lift marks whose bytes are right.
`either` declares exactly what the filter assumes. The cost is that the filter stays. It was not extended.

**One assumed value for the meter.** If the filter happened to count only ingress records, then both `ingress` and `either` are true of those bytes. A bit set of
compatible values lifts in both cases, and a later correction of the profile marks the records again.

**Detection by address family.** NAT64 and tunnels give the copy another family, so detection ignores the family. The assumption keeps it.

**A declared meter by export time.** The last records of a removed meter are exported after its removal, and would be dropped. The record's end selects the profile.

**Two points without `--interface`.** Probes use element 61 for other things, so only equal records are evidence there.

**Dropping equal records for `either`.** It needs every record of two minutes in the decoder's stored state, 15 million at a link's peak. The remedy is to export element 61.

**Marking at the first growing delta.** Half of the healthy exporters with repeated starts would get a mark. For independent random deltas, a score of 8 is reached with
a probability of about 0.5%, and 16 with 3e-5 (0.52 to that power; computed, not measured). A short input never reaches 16, so at its end any growth
without a decrease suffices. One decrease does not prove deltas, because totals wrap.
Both 1,024 and 256 samples broke the bound of 16 KiB that a test sets for the state of a plain exporter, so they are now released with the table of deltas.

**Counting nothing of a total that outlasts the timeout.** The plan was to let it only set the base. The interval is partial either way, but a wrong
timeout or a missing file would then discard real bytes. It counts in full, under an assumption that a longer declared timeout confirms.

**Waiting for every unknown application id.** A table can lack an id for good, and an existing test showed the watermark held for the template timeout. Only the table's first arrival is awaited.

**A repeated SYN.** It used to be removed from any record within 60 s of an interim one. A flow's last record with SYN can be a whole new connection, so now only an interim
record with SYN shows that the exporter repeats flags. Records without SYN weigh 16 times less, because sampled and resumed flows have none to repeat.

**The table of totals.** Its limit was 900,000 halves per generation, 7 s of a link's peak. `--totals-memory-mib` now sets it. Entries take 48 bytes at a load of up to 7/16, and two
generations must fit, so the default of 3 GiB holds 14.4 million, or 115 s. One run with a file of 7.5 million totals, a minute of that peak, was exact and complete, and its tap had a peak of 3,135 MiB. A live tap was not tried at that size.

**Only marking a backfill over a live tap's first deltas.** Those bytes still counted twice. The comparison needed all pieces of the saved delta, and had read only those in the
file's time. With repeated starts, a new record is now refused if an unmatched live piece has its key, direction and end.

**The share of 1 in 64 for single packets.** Not built. An exporter with one record per packet, such as sFlow, has equal records within 500 ms by chance.
With Poisson arrivals, a copy's weight of 3 against 1 for a first record and 3 for each further one has a negative mean at every rate (computed, not measured).

**Equal records of any key.** The carrier preset's tunnels have hundreds of records per second on one key, some of them equal by chance, and a key without ports was in
every sample. So every batch of a healthy link stated `meter = "both"`. Keys with equal ports are now sampled by their addresses, and a key with over 8 records
within a second proves nothing for 2 minutes. Two meters on a link with only such keys are therefore not detected.

## What was deleted

| module | result |
|---|---|
| `presumed_rates` | Deleted. An unknown rate already states an assumption. A rate that a domain had borrowed from another one now does so when its own first announcement differs |
| `translation` | Deleted. Two counted meters in one direction state an assumption, whatever their families |
| `cross_pair_copies` | Its scores and marks are deleted, for the same reason. The class merge still needs its samples, which are now `class_samples` |
| `late_interims` | **Kept.** Without it, 7 cases of `faults/files` had wrong bytes in measured intervals. nfdump's rows have no numbers, and the first delta after a gap need not show that it has a predecessor, so only the late file proves the displacement |
| `rate_history` | **Kept.** It makes no mark. It is what finds that a rate is overdue or was replaced, and states that assumption. Without it every sampled link would need a declaration, or a router that stops sampling would be billed 100 times |

An operator who declares `either` for a router that translates now gets no mark. One whose meters state different interfaces gets that of the equal records, if their timers agree.

## Tests

`faults/declared-cases.tsv` lists the cases with ambiguous input and the truth about their exporter; `faults/declared_cases.py` runs each with and without it.
The list came from a temporary build that logged each assumption with its test's name: 418 of 949 candidate cases stated one. Failures alone would have missed the
cases that assert "exact or marked", which pass trivially once everything is marked.

## What remains

- Without element 61, two samplers are not found if over 7 in 8 bytes are in flows too small for both to sample twice. Their records then have the distribution of one sampler on twice
  the traffic, so no rule can tell them apart, and a refusal would hit every sampled exporter. Only interface counters show it. Unsampled copies with other times or counters are not found either.
- With repeated starts and no timeout, a late file that is withdrawn and sent twice can keep a cold mark on exact bytes.
- Two short flows with one key and start look like a repeated start. Before any longer delta has a known start, that marks the first deltas of a session as cold.
- A profile has one sampling interval, so it cannot settle one of several samplers.
- The links of one tap with different profiles decode separately.
