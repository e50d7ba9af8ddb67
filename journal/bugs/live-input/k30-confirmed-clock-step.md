# K30: a corrected clock held the watermark for good

- **Found by.** The model tester of known issues.
- **Symptom.** After a step of 5 s to the right time, the tap's watermark stood, and so did all reports.
- **Cause.** The tap had only its own wall and monotonic clocks, and could not tell which was right.
- **Fix.** The cluster's clock decides. If the wall clock agrees with it within 2 s, the tap continues from there. Any other step
  still holds the watermark.
- **Cost.** None.
- **Test.** `test_watermark_continues_after_clock_is_corrected`.
