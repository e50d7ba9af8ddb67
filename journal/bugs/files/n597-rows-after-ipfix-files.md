# N597: nfdump's rows after live input and IPFIX files gave a false silence

- **Found by.** The model tester of the fixes of takeovers.
- **Symptom.** Exact intervals stayed partial with the domain ids 0 and 1.
- **Cause.** The ids of the IPFIX files made the id 0 of the rows count as stated.
- **Fix.** That is decided separately for domains with and without an exporter.
- **Cost.** None.
- **Test.** `faults/live/test_healthy_input_changes.py`.
