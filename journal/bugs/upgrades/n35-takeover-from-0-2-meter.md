# N35: a standby counted both meters at a takeover from 0.2.0

- **Found by.** The model tester of operations.
- **Symptom.** 70,000 bytes for 50,000, without a mark.
- **Cause.** A position of 0.2.0 stores no choice of meter.
- **Fix.** A pair whose choice may be lost is marked, as for [K13](../meters/k13-forgotten-meters.md).
- **Cost.** The result is marked, not exact.
- **Test.** `faults/operations/test_mixed_release_meters.py`.
