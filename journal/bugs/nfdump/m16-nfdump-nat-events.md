# M16: a NAT event in nfdump's JSON stopped the command

- **Found by.** The model tester of formats.
- **Symptom.** It exited 1 with "expected a time in the years 2000 to 2099".
- **Cause.** `nat_event_id` had no meaning.
- **Fix.** It is read, and such events are skipped.
- **Cost.** None.
- **Test.** `faults/formats/test_nfdump_parity.py::test_nat_events_are_skipped`.
