# N122: records kept the old sampling rate after a lost announcement

- **Found by.** The model tester of input.
- **Symptom.** 25 minutes were measured at ten times their bytes.
- **Cause.** A new rate replaced the old one without a check for a gap since the previous announcement.
- **Fix.** A changed rate marks the time since the first such gap. So does a new scope that overrides a wider one within 35 minutes of a gap.
- **Cost.** Collector and position 4. A real change at the first announcement after a gap is marked too, because the input is the same.
- **Test.** `test_records_after_lost_rate_change_are_marked` in `faults/live/test_sampling_changes.py`.
