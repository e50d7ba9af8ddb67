# K16: an IPFIX uptime without a boot time was dated by its export

- **Found by.** The model tester of recorded bugs.
- **Symptom.** A flow moved to the next interval, which had 901,000 bytes for 1,000, without a mark.
- **Cause.** A missing boot time raised nothing.
- **Fix.** An uptime without a boot time gives an estimate and an alarm.
- **Cost.** The result is marked, not exact.
- **Test.** `faults/known/test_known_decoding.py::test_ipfix_uptime_is_dated_exactly_or_marked`.
