# BL8: a digest confirmed another change than the previewed one

- **Found by.** The model tester of bills and access.
- **Symptom.** A preview showed 10 to 20 USD. A group then changed, and `--expected-digest` stored 100 to 200. An edited file of `links apply` was accepted too.
- **Cause.** Drafts are in no digest, because they follow the traffic. The digest of a contract's change lacked the link settings, and that of a link's change
  lacked the contracts and the change itself.
- **Fix.** Each digest has all three. The client adds the change as the operator gave it, since the resulting settings differ with the time if there is no `--from`.
- **Test.** `faults/bills/test_outdated_digests.py`.
- **During an upgrade (VB7).** The first fix made the two releases refuse each other's digests. The added inputs now count from cluster version 6 on: `test_digest_holds_on_other_node_during_upgrade`.
