# L25: a silent router with long records was not noticed

- **Found by.** The model tester of live taps.
- **Symptom.** With an active timeout over 15 minutes, intervals were measured with half of the link's bytes.
- **Cause.** A late record was compared with an empty sum.
- **Fix.** A reopened interval stays carried.
- **Cost.** Shared with [L10](../live-input/l10-silent-exporters.md).
- **Test.** `faults/live/test_silent_process.py::test_silent_router_with_long_records_is_marked`.
