# N104: a refused first address delayed every connection

**Found by.** The model tester of the storage fixes, on the fix of M2.

**Symptom.** With dual-stack names, `status` took 0.53 s instead of 0.03 s.

**Cause.** Each address waited for its turn even after the previous one had failed.

**Fix.** A failure starts the next attempt at once, as in RFC 8305.

**Cost.** None.

**Test.** `faults/formats/test_refused_first_address.py`.
