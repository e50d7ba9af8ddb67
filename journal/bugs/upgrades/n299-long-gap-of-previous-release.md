# N299: filling a long gap that 0.3.0 had marked cancelled another mark

- **Found by.** A model's reading of the fix of K25.
- **Symptom.** An hour with a missing message, in the middle of another domain's gap of 70 days, became complete.
- **Cause.** 0.3.0 marked only 31 days at each end, and the retraction covered the whole gap.
- **Fix.** The gaps of an exporter state before version 4 are cut to those ends when it is read.
- **Cost.** If this release marks a gap of over 62 days before `nodes finish-upgrade`, only a withdrawal lifts its middle.
- **Test.** `test_filled_long_gap_keeps_other_mark_in_its_middle`.
