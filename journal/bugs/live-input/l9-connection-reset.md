# L9: the outage after a connection reset had no mark

- **Found by.** The model tester of live taps.
- **Symptom.** An interval was measured with 240,000 of 600,000 bytes.
- **Cause.** The spool recorded a read error like a regular end.
- **Fix.** The spool has an `Interrupted` entry, after which the session needs proof of continuity, and the exporter's next session marks the whole outage.
- **Cost.** Spool 4. An exporter that resets idle connections gets marks.
- **Test.** `faults/live/test_interrupted_streams.py::test_outage_after_connection_reset_is_marked`.
