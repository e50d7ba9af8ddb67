# L18: with different source addresses, a rolling restart made a link partial

- **Found by.** The model tester of live taps.
- **Symptom.** From the second takeover on, every interval was partial with exact bytes.
- **Cause.** Coverage is keyed by the address.
- **Fix.** A takeover translates the saved coverage to the addresses that its anchors show.
- **Cost.** Shared with [L16](l16-source-addresses.md).
- **Test.** `faults/live/test_takeover_addresses.py::test_takeover_and_return_mark_nothing`.
