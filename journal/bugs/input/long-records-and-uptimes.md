# Long records and uptimes without a boot time were billed (J18, J8)

**Found by** the review of the manual's admissions. [An earlier fix](unbounded-errors-as-estimates.md) covered only a declared long timeout.

| input | symptom | now |
|---|---|---|
| A record of an hour, with a declared timeout of 60 s | It was shortened to 60 s, which invented a peak | It keeps its times, and they are partial (`long_record`) |
| The same, declared afterwards | A flattened peak was billed | The same mark |
| The same without a profile | The same | No mark. The bill needs `--allow-smoothed-rates`, and states it |
| Uptimes without a boot time | Two bursts shifted into one interval doubled the rate | The same |
| A record of 100 to 130 s, as with softflowd's default `expint` | It was shortened to 60 s | It keeps its times, without a mark |

**Cause.** The decoder took each long record for one that repeats the start of an unread predecessor, and no batch said how long its records were.

**Fix.** A record is shortened only if a predecessor can be unread, or the exporter is known to repeat starts. A flow that had no record for longer than the
timeout while the tap was reading shows that the timeout is wrong. While records of about that duration continue, the later records of a flow are not shortened either, and
those that were shortened just before become `cold`. Each batch states `LongRecord` and `UnknownBootTime`, and the proof compares the first with the profiles.

| question | chosen | rejected |
|---|---|---|
| How `bills issue` learns of them | It reads the link's stored proof | A mark with a new key of the profile: it changes three formats, and makes the statements of undeclared links partial. A flag in the version: a second kind of derived mark in every publication |
| How an issued bill keeps its note | A document beside the bill | A field in the bill: a new billing format for one string. The current proof: a withdrawal would remove the note |
| The values of `LongRecord` | The 3 highest bits of its seconds | Raising the smallest of many values, as for minimums: it would make a healthy exporter contradict its profile |
| Long continuations | Stated only while first records show that timeout | Always: a total that continues an idle flow is long too, and healthy |

**Limits.** [Three inputs escaped this fix](unstated-long-records.md). If the exporter was known to repeat starts before its timeout was raised, its long deltas equal those of idle flows, and are shortened without a mark.
One record with a wrong start marks all of its time, until a declaration for its export time or a withdrawal. Input that 0.5.0 saved has no such statement.

**Cost.** 16 instructions for each record that the table of deltas tracks, with the fix of seed 820: callgrind on `convert` of 60,000 such records in the development build gave 342.75 instead of 341.79 million, twice. A draft and an issue read one checkpoint of proofs for each member.

**Tests.** faults/bills/test_smoothed_rates.py, and `test_long_record_…` and `test_uptimes_…` in faults/review/test_review_bills.py.
`test_silence_after_long_record.py[wrong-start]` expected no mark for a record of a day against a declared 60 s. It now expects the mark, and lifts it like its other case.
