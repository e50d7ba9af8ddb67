# N184: a rate with scope 130 hid the default rate from other routers

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 30,000 bytes for 30,000,000.
- **Cause.** The table from the fix of M6 could not tell a rate without that scope from the latest one with it.
- **Fix.** It lists the default rate. Without one, the latest rate applies, with an alarm.
- **Cost.** Beside several announced routers, records of a router without any rate wait 10 s once, and get the rate at the end of that wait.
- **Test.** `faults/live/test_lifted_marks.py`.
