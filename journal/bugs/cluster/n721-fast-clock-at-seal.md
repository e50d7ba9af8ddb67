# N721: one fast clock marked hours of healthy input at a seal after a loss

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** A live tap restarted after a restore, while two nodes ran and one clock was 8 h ahead. The next 8 hours were partial.
- **Cause.** Since the fix of N651, the marks of that seal ended at the later of two clocks.
- **Fix.** They end at the sealing host's own clock, clamped between the two medians. That is the median of all three.
- **Cost.** None.
- **Test.** `faults/recovery/test_fast_clock_at_seal_after_restore.py`.
- **Remains.** A tap on the host of the node with the wrong clock follows that clock.
