# L17: a standby with another source address counted the other meter

- **Found by.** The model tester of live taps.
- **Symptom.** 660,000 bytes for 600,000, measured and complete.
- **Cause.** Meters are keyed by the address.
- **Fix.** A takeover translates the saved meters to the addresses that its anchors show.
- **Cost.** Shared with [L16](../live-input/l16-source-addresses.md).
- **Test.** `faults/live/test_takeover_addresses.py::test_counted_meter_continues_after_takeover`.
