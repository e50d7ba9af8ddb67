# N76: concurrent commands appeared many times in the audit log

- **Found by.** The model tester of the fixes of commands.
- **Symptom.** 48 concurrent `credential token` commands left 390 entries.
- **Cause.** Each attempt of a [request](../cluster/p10-repeated-request.md) was audited, also a superseded one.
- **Fix.** The leader takes the proposed requests one at a time, and audits only one that is still open. Any node serves changes
  of bills, rules and withdrawals. Their attempts share a nonce, and a node omits the entry if the previous attempt with the same
  sender and action was superseded.
- **Cost.** One read of the state for each repeated attempt. A command that fails over to another node has an entry on both.
- **Test.** `faults/limits/test_concurrent_audit_entries.py`.
