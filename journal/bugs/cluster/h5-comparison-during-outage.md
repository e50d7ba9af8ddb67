# H5: an outage ended a live tap's comparison with files

**Found by.** The model tester of recorded requests.

**Symptom.** After an outage of 40 s, 240,000 bytes for 120,000, or exact bytes with a permanent mark.

**Cause.** The timeout of 20 s applied even if the whole cluster was down.

**Fix.** The timeout runs only while the control state can be read.

**Cost.** Without a leader, a live batch that shares time with files waits in the spool.

**Test.** `faults/history/test_live_comparison_timeout.py`.
