# V4, V8, V9, V11, V13, V14, V20: input that is wrong by an unknown amount was complete

- **Found by.** Tests that follow the conventions of exporters in the field.
- **Symptom.** Records with impossible counters, unread elements or a wrong clock gave measured intervals, at most with a counter.
- **Cause.** Each case was an estimate or a warning. Only a loss made an interval partial.
- **Fix.** An element that the decoder can interpret is read. An error without a bound makes its intervals partial: under 20 bytes
  per packet, an impossible rate, traffic above the link's capacity, or records that are hours older than their export.
- **Wrong guess.** That no real record has under 20 bytes per packet. Exporters of payload bytes and our own estimates do, and are
  exempt. So is a record of one packet that has any bytes.
- **Cost.** A capacity is now a part of a bill's settings. A bill of 0.4.0 whose digest differs is evaluated again without it.
- **Test.** `faults/test_unbounded_errors.py`, `test_unsafe_defaults.py` and `test_exporter_conventions.py`.
