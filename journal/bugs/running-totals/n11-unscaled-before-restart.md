# N11: unscaled records before an exporter's restart had no mark

- **Found by.** The model tester of live taps.
- **Symptom.** Their intervals were complete.
- **Cause.** The period of unscaled records ended with its session.
- **Fix.** The period passes to the next session, or extends the liftable mark of a session on another port.
- **Cost.** An exporter that begins to sample at a restart marks its earlier records, as it does without a restart.
- **Test.** `faults/live/test_input_continuity.py::test_records_before_first_sampling_announcement_are_marked`.
