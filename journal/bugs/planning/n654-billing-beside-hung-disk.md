# N654: one hung disk stalled a change of a contract

- **Found by.** The model tester of the core.
- **Symptom.** `contracts set` took 124 s, and `PUT /contracts/a` ended with an unknown outcome.
- **Cause.** Billing actions read the archive without the forwarding that queries have.
- **Fix.** If a read waits 5 s for the disk before the action is proposed, the node gives it up, and the client or the HTTP server asks
  another.
- **Cost.** An action fails if the disks of all nodes take 5 s for one read.
- **Test.** `faults/storage/test_billing_beside_hung_disk.py`.
