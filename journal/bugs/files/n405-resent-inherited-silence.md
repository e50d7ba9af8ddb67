# N405: a withdrawn and resent file loses the marks of an inherited silence

- **Found by.** The model tester of the repairs.
- **Symptom.** A domain falls silent on UDP, and a file with the next 20 minutes is rightly partial. After its withdrawal and resend, those intervals are measured with 300,000 of 600,000 bytes.
- **Cause.** A withdrawal did not remove its intervals from the marks of an inherited fault, so they were not made again.
- **Fix.** It does. A fault is also kept after its end, for the last 8 changes of input, and an unrelated withdrawal no longer prevents the inheritance.
- **Cost.** A few bytes of state for each such fault.
- **Test.** `faults/live/test_resent_inherited_silence.py`.
