# N142: a withdrawal left a mark that 0.1.0 had published

- **Found by.** The model tester of the fixes of commands.
- **Symptom.** After a withdrawal and a resend, the bytes were exact, but one interval stayed partial.
- **Cause.** The old version has the hour's defects in its first interval, and the withdrawal subtracted them from the interval of
  their batch.
- **Fix.** The correction first moves them to that interval. If only the first interval is withdrawn, they move to one that stays
  marked.
- **Cost.** None.
- **Test.** `test_withdrawal_removes_marks_published_before_upgrade` and `test_withdrawal_of_first_interval_lifts_only_its_mark`.
