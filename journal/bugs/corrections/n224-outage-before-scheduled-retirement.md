# N224: restoring a tap dropped its later scheduled retirement

- **Found by.** The model tester of the core.
- **Symptom.** Reports waited for the tap during its confirmed retirement.
- **Cause.** A restoration made the tap active for all later time.
- **Fix.** The state machine appends the later retirements again, so stored histories keep their meaning.
  Before `nodes finish-upgrade`, nodes of 0.3.0 must apply the command alike, so `taps restore` proposes those changes itself.
- **Cost.** Those are separate commands. If one fails, the error lists the changes that are missing.
- **Test.** `faults/engine/test_outage_before_scheduled_retirement.py` and
  `test_scheduled_retirement_outlasts_restoration_during_upgrade`.
