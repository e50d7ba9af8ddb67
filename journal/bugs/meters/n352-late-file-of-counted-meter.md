# N352: a late file of the counted meter left lasting marks

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** Three exact intervals were partial.
- **Cause.** The fix of [N216](n216-backfill-before-replaced-meter.md) took the missing file of one line card for a pause of its meter.
- **Fix.** A time with an open sequence gap between files has no timeout and no pause. Its dropped records are judged once the gap is filled.
- **Cost.** None.
- **Test.** `faults/live/test_late_meter_file.py`.
