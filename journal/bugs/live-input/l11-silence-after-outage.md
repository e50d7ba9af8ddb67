# L11: a router that stayed silent after a long outage was not noticed

- **Found by.** The model tester of live taps.
- **Symptom.** After an outage of an hour, intervals were measured with half of the link's bytes.
- **Cause.** The outage used up the window of 12 intervals.
- **Fix.** The window begins at the link's next records.
- **Cost.** Shared with [L10](l10-silent-exporters.md).
- **Test.** `faults/live/test_silent_process.py::test_router_that_stays_silent_after_outage_is_marked`.
