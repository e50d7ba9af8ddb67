# K64: IPFIX files that replaced withdrawn ones got a false gap

- **Found by.** The model tester of recorded bugs.
- **Symptom.** Exact bytes, with 40 "lost" records and 6 partial intervals after all files were sent.
- **Cause.** The states of new and of resent files did not see each other's messages, and a saved file changed gaps without reporting that.
- **Fix.** Both states retract the gaps that any file fills, and a saved file only retracts.
- **Cost.** Shared with [F19](../files/f19-withdrawn-gaps.md).
- **Test.** `faults/known/test_known_marks.py::test_replaced_ipfix_files_have_no_sequence_gap`.
