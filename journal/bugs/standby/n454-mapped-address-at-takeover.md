# N454: a router that `--interface` names was lost without a mark at a takeover

- **Found by.** The model tester of input.
- **Symptom.** The standby received it from another address, and measured intervals had half of their bytes.
- **Cause.** The coverage monitor continued the domain under the new address, for which no mapping selects any record.
- **Fix.** It does so only if the link has the same interfaces on the new address. Otherwise the domain is silent.
- **Cost.** None.
- **Test.** `faults/live/test_mapped_exporter_address.py`.
