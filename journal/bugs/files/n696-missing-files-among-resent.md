# N679, N696, N698: a series that was sent again had a gap at files that replaced nothing

- **Found by.** The model tester of input, and that of operations.
- **Symptom.** After a withdrawal, a complete series kept a false mark, or its running totals were refused. It had a file without flow records, or two files that had been missing.
- **Cause.** Only a file next to withdrawn records was decoded with the state of resent files, so that state skipped the others.
- **Fix.** A file also uses that state if it directly continues its sequence numbers, is not newer than all files so far, and has either no records or withdrawn time.
- **Cost.** None. [N699](../nfdump/n699-missing-row-files-among-resent.md) covers rows of nfdump.
- **Test.** `faults/files/test_resent_series_with_idle_file.py`, `test_withdrawn_gap_of_several_files.py` and `test_resent_totals_after_gap.py`.
