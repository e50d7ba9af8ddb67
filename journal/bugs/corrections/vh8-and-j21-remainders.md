# VH8 and J21: what the fixes of OT2 and J21 leave

**Found by** the model tester of retention. The causes are from reading. Both are **open,** and no fix was tried.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| VH8 | A backup without a published hour is restored, and a lost link is fed on day 5. Its lost hour is complete | `find_lost_link_start_ms` takes the floor's wall time for that of the cluster's creation, but the floor advances when the log expires | `restores/test_lost_link_after_log_expiry.py` |
| J21 | Taps still wait behind a reclassification that begins in one of the last two evicted hours | `plan_gap_in_reclassification` requires a start before the gap's, which lies up to 2 hours before the local floor. Comparing with the local floor may suffice | `review/test_reclassification_near_local_floor.py` |
