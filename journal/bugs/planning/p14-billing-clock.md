# P14: one node's wrong clock dated contracts and bills

**Found by.** The model tester of statements, bills and disputes.

**Symptom.** A price change "from now" applied 40 days later.

**Cause.** The serving node used its own clock.

**Fix.** Contract changes, issues and voids use the cluster's clock.

**Cost.** One round of clock requests for each.

**Test.** faults/planning/test_contract_clock.py.
