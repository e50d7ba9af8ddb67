# K59: removing the counted meter dropped 10 minutes of records

- **Found by.** The model tester of recorded bugs.
- **Symptom.** 299,000 bytes for 360,000, marked.
- **Cause.** Copies were dropped before it was known whether they had originals.
- **Fix.** Copies that lie outside all counted time are held until a counted record spans them, and are counted if their meter replaces that one. A standby holds them too, and keeps them at a takeover if their sums equal those in the position.
- **Cost.** Up to 32 MiB per link, in memory and in the spool's snapshot. The restored records can be late.
- **Test.** `test_removal_of_counted_meter_loses_no_record` in `faults/known/test_known_decoding.py`, and `test_copies_with_both_directions_count_after_meter_removal` in `faults/known/test_open_meters.py`.
- **Still open.** These stay rejected and marked: copies beyond the limit, those that overlap a counted record's time, those that a standby has received only in part, and those of an earlier file. Sending that file again counts them.
