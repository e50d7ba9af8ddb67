# N266: a reboot with the clock behind made all later intervals partial

- **Found by.** The model tester of input.
- **Symptom.** Exact intervals were partial, with an alarm for a silent exporter.
- **Cause.** The fix of L10 took two sessions for concurrent processes if their export times overlapped.
- **Fix.** On a socket, the older session must also have advanced since the newer one began.
- **Cost.** One time for each session in collector 4. Files have no arrival order, and keep the old rule.
- **Test.** `faults/live/test_reboot_clock_behind.py`.
