# N10: a reboot with the clock behind had no mark

- **Found by.** The model tester of live taps.
- **Symptom.** The loss at the exporter's reboot left complete intervals.
- **Cause.** A session with an earlier export time was no successor.
- **Fix.** A new boot or numbering is a successor by its arrival time.
- **Cost.** None.
- **Test.** `faults/live/test_input_continuity.py`.
