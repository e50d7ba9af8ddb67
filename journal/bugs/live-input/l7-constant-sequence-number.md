# L7: downtime had no mark if the exporter's sequence number was constant

- **Found by.** The model tester of live taps.
- **Symptom.** An interval was measured with 240,000 of 600,000 bytes.
- **Cause.** Any message cleared the need for proof of continuity.
- **Fix.** A constant number is no proof, and the time until the next message is marked.
- **Cost.** Each restart of a tap marks an interval if its exporter does not count.
- **Test.** `faults/live/test_hidden_gaps.py::test_downtime_is_marked_if_exporter_does_not_count`.
