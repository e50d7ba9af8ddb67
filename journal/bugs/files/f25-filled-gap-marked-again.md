# F25: a filled gap was marked again after a withdrawal

- **Found by.** The model tester of files.
- **Symptom.** IPFIX files 0 to 4 and 6 were sent and withdrawn. Sending 0 to 11 gave exact bytes, but 3 partial intervals.
- **Cause.** The states of new and of resent files did not see each other's messages.
- **Fix.** Both states retract the gaps that any file fills.
- **Cost.** Shared with [F19](f19-withdrawn-gaps.md).
- **Test.** `faults/files/test_withdrawn_gap.py::test_filled_gap_is_not_marked_again`.
