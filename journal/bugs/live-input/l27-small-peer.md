# L27: a router that reached only the standby was lost without a mark

- **Found by.** The model tester of live taps.
- **Symptom.** After a takeover, an hour was measured with 216 of 360,216 bytes.
- **Cause.** The remaining router had under 1% of the link, so the active tap took it for the silent one's replacement. The standby judges its input only after 20 s, or after it has stopped retaining missed input.
- **Fix.** A domain that was already exporting replaces a silent one only if it reaches a tenth of that one's bytes. An earlier attempt, in which the standby searched its retained input, did not pass the test, and would have marked input that a takeover still saves.
- **Cost.** A failover during which the traffic falls to under a tenth needs `--retired-exporter`.
- **Test.** `faults/live/test_unshared_exporter.py`.
