# N758: the end of one of two series with one domain id is unmarked if their files overlap

- **Found by.** The model tester of the fixes of files.
- **Symptom.** Six intervals are measured with half their bytes. 0.3.0 has it too.
- **Cause.** `add_repeated_times` excludes the whole time of a file with any repeated piece from the evidence for two routers (read, not run).
- **Still open.** No fix was attempted, for lack of time.
- **Test.** `faults/files/test_end_of_equal_domain_series.py`.
