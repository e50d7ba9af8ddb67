# N31: byte counts with an uneven or changing poll interval were misread

- **Found by.** The model tester of operations.
- **Symptom.** Byte counts of 90 s polls were 25% low. A change from 60 s to 300 s polls gave +388%.
- **Cause.** The poll interval was rounded to whole minutes, and applied to every row.
- **Fix.** The interval is the mean of the regular steps, and byte counts with a changing one are refused. See also [N92](n92-missed-byte-counts.md).
- **Cost.** Such files, which gave wrong results, are refused.
- **Test.** `faults/planning/test_dispute_poll_intervals.py`.
