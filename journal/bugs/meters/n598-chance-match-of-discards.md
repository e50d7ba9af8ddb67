# N598: one chance match lost a meter's discards

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** Distinct discards were missing without a mark.
- **Cause.** That of N401, whose attempt did not cover a chance match.
- **Fix.** None: that attempt was undone.
- **Cost.** None.
- **Test.** That of N401.
