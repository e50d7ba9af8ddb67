# N592: separate classes of discards counted them twice (also N593, N598, N600, N601)

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** Up to 420,000 bytes for 360,000, measured, if the two meters cut, sampled or sized their records differently, or the tap started or was upgraded between them. A chance match lost them as before.
- **Cause.** The attempt at [N401](n401-discards-at-both-points.md) needed equal first records to recognise copies.
- **Fix.** That attempt is undone.
- **Cost.** N401 is open again.
- **Test.** `faults/live/test_unequal_discard_copies.py`.
