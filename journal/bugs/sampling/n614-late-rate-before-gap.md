# N614: a late file's rate did not reach the files after a missing one

- **Found by.** The model tester of the fixes of files.
- **Symptom.** Those files stayed unscaled, and their intervals were measured with a tenth of their bytes.
- **Cause.** Only the file that continued the late one's sequence was compared with its rate.
- **Fix.** Records that were counted without any rate are marked if only gaps separate them from an earlier announcement of sampling in their sequence. In order, they would have had that rate. Another sequence at their time, or a direct announcement of no sampling after them, prevents the mark.
- **Cost.** The mark lasts until those files are withdrawn and sent again, even if the missing file then shows that sampling had ended. Files that were counted at another announced rate are compared only once the gap is filled.
- **Test.** `faults/files/test_late_rate_before_gap.py`.
  Expected to fail: `test_files_at_earlier_rate_after_gap_are_scaled_or_marked` in `faults/files/test_late_rate_before_gap.py`.
