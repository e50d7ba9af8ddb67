# K12: `force-quorum` used version and bill numbers again

**Found by.** The model tester of known issues.

**Symptom.** Version 2 and bill 1 each had two contents, and the hour was complete without published bytes.

**Cause.** A forced quorum was not recorded in the control state.

**Fix.** It skips numbers like a restore. If the remaining voters can all have missed a command, it also fences the streams
and marks the unpublished time. Voters that include one of every majority lose commands only through an old disk, which
nothing reveals, so they mark nothing.

**Cost.** Version numbers jump to the Unix time after a forced quorum, unless voters that have recovered or never restarted
include one of every majority.

**Test.** `test_forced_quorum_reuses_no_number`.
