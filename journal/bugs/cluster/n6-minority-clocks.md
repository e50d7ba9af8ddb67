# N6: two wrong clocks of five set the cluster's clock

**Found by.** The model tester of the core.

**Symptom.** Up to 24 of 100 commands with a past `--until` were refused.

**Cause.** The first two responses ended the query if they agreed.

**Fix.** A majority of the sampled nodes must agree.

**Cost.** With five nodes, a reading waits for three responses instead of two.

**Test.** `faults/history/test_minority_clocks.py`.
