# R1: renumbering removed members

Found by the model tester of recovery.

- **Symptom.** 161,000 of 900,000 saved bytes remained after two nodes took the former addresses of the holders.
- **Cause.** A registration dropped the member at its address, whose data then counted as destroyed.
- **Fix.** If the registering id or name is a member's, the displaced member stays, down and without an address.
- **Cost.** It takes effect at cluster version 4.
- **Test.** `test_renumbered_nodes.py`.
