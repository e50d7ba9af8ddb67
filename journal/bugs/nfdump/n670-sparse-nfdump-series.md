# N670: a complete series of nfdump files was marked if an exporter had few rows

- **Found by.** The model tester of input.
- **Symptom.** Exact intervals were partial for good, because "a file is missing".
- **Cause.** The fix of [N457](n457-missing-nfdump-file.md) orders a series by the ends of its rows. An idle flow is exported late, so a later file can end earlier, and the steps of the names around it looked like gaps.
- **Fix.** No file is missing after one whose successor by name is listed, or whose predecessor ends after it. As names can be used again, that file must have rows within 30 minutes of the silence.
- **Cost.** A missing file directly beside such a pair is seen only by the series' other exporters.
- **Test.** `faults/files/test_sparse_nfdump_series.py`.
