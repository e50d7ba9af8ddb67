# N396: a complete backfill before live input leaves a mark and false lost records

- **Found by.** The model tester of the repairs.
- **Symptom.** A file that is numbered from 0 ends one message period before the first live message, whose number is 50,000 higher. An exact interval is partial, with 50,000 `lost_records`. A real gap that a CSV file fills keeps two intervals partial.
- **Cause.** The fix of [N359](../live-input/n359-gap-before-live-input.md) compares the numbers of any file with the live ones, however short the time between them.
- **Fix.** The gap after a file that is numbered from 0 has no size, which ends the false `lost_records`.
- **Cost.** A real loss there has no size either.
- **Test.** `faults/live/test_complete_backfill.py`.
- **Still open.** The marks, for which no fix is possible. `test_lost_burst_after_file_from_zero_is_marked` has the same bytes as `numbered-from-zero`, and needs the mark. The rows of `csv-remainder` equal those of a second router beside a real gap. Undoing N359 would bill both losses as measured, which is worse. An IPFIX file that covers the time of the first live message lifts the mark.
