# P5: an ended contract's billing day prorated a new contract

**Found by.** The model tester of statements, bills and disputes.

**Symptom.** 340.91 for a whole first month of 500.00.

**Cause.** A month without terms on its first day took the last earlier terms, however old.

**Fix.** Two periods must meet only where a contract applies between their billing days. Otherwise each has its own contract's day. `bills issue --all` also finds the period from the whole contract, no longer from a clipped one.

**Cost.** An issued bill with the old proration gets a pending adjustment.

**Test.** test_new_contract_pays_its_whole_first_period in faults/planning/test_contract_renewal.py.
