# N449: copies counted twice without a mark if the meters stated different paths

- **Found by.** The model tester of input.
- **Symptom.** Twice the bytes in all intervals, complete, if each meter filled only its own VLAN id, or one stated a parent interface.
- **Cause.** The records belong to two pairs, and only pairs with interface 0 or reverse halves were compared.
- **Fix.** Pairs in which only one meter reports are compared too, by flow key and the link's interface.
- **Cost.** A table of samples for a link with both kinds of such pairs.
- **Test.** `faults/live/test_copies_with_other_fields.py`.
- **Still open.** The result is marked, not exact, as in [N249](n249-unknown-copy-interface.md). With NAT between such meters there is no mark (read, not run).
