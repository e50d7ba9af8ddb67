# N34: a tap of 0.3.0 counted both meters after a newer tap

- **Found by.** The model tester of operations.
- **Symptom.** 70,000 bytes for 50,000, without a mark.
- **Cause.** 0.3.0 did not know the keys with an address family, which the fix of [L2](../meters/l2-address-family-meters.md) added.
- **Fix.** Encodings for 0.3.0 also have the old keys.
- **Cost.** None.
- **Test.** `faults/operations/test_mixed_release_meters.py`.
