# N757: a merged copy of uptime files counted twice if their boot time came late

- **Found by.** The model tester of the fixes of files.
- **Symptom.** 386,000 bytes for 356,000, without a mark. 0.3.0 has it too.
- **Cause.** The saved records were dated by their export, and those of the copy by the boot time, so the comparison found them new.
- **Fix.** The files' state lists the export times that were decoded without a boot time. A message of such a time whose number an earlier
  file has had is decoded without it again. A withdrawal removes its time from the list, so resent files get their true times.
  Ranges that share a message would only have marked the intervals.
- **Test.** `faults/files/test_resent_uptimes_of_late_series.py`.
