# N733: a rerouted total was unmarked if its VLAN, VRF or observation point changed too

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** Six measured intervals had 1,200,000 bytes for 600,000.
- **Cause.** The second fix of [N459](n459-running-total-identity.md) looked for the earlier record with only the interface replaced.
- **Fix.** The duration alone decides again. A marked total still does not raise the observed active timeout.
- **Cost.** The false mark of a meter with a longer active timeout is back.
- **Test.** `faults/formats/test_rerouted_total_fields.py`.
