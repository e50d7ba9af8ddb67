# N456: concurrent flows with repeated starts spread each delta over their whole life

- **Found by.** The model tester of input.
- **Symptom.** A constant 600,000 bytes per interval became 2,030,098 down to 30,497, measured.
- **Cause.** The table of deltas had one entry per flow key, so each flow replaced the other.
- **Fix.** A replaced entry is kept under its start, if the flows overlap or the exporter repeats starts.
- **Cost.** More entries and look-ups for such flows.
- **Test.** `faults/formats/test_concurrent_repeated_starts.py`.
