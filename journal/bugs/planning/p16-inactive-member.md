# P16: a group counted an inactive member's bytes, but not its capacity

**Found by.** The model tester of statements, bills and disputes.

**Symptom.** Two links at 60% gave a group at 120%.

**Cause.** Only the sum of capacities skipped inactive intervals.

**Fix.** A member's capacity counts wherever its bytes do. The samples are unchanged, since issued bills have their digest.

**Cost.** None.

**Test.** faults/planning/test_inactive_member.py.
