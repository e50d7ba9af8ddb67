# N445: a standby never followed a step of its clock

- **Found by.** The model tester of input.
- **Symptom.** After a step of 60 s, a takeover lost 360 records that the standby had received.
- **Cause.** Only a saving tap gave the cluster's time to its source.
- **Fix.** A standby does too. It follows a step back only at its takeover, because the overlap compares arrival times; until then it keeps more input.
- **Cost.** One request to the leader per minute.
- **Test.** `faults/live/test_corrected_host_clock.py`.
