# N255: through nfdump, the second of two concurrent deltas was compressed into its last seconds

- **Found by.** The model tester of input.
- **Symptom.** 6,000,973 bytes in one interval and 1,005 in five, for 1,001,000 each.
- **Cause.** Starts under 1 s apart look like one repeated start with jitter.
- **Fix.** The deltas of nfdump's rows also differ by their ToS.
- **Cost.** A flow that repeats its start and changes its ToS loses its predecessor. Not fixed: entries that differ in no column that is read, whose rows equal those of one flow with a repeated start.
- **Test.** `faults/formats/test_nfdump_times.py`.
