# N690: the leader's failure just after a voter had moved left no leader

- **Found by.** The model tester of operations.
- **Symptom.** The moved node was ready, and the two running voters of three elected nobody.
- **Cause.** Raft still had its former address. Its log was behind, so it sent no vote request, and only those told the other voter
  of an address that is not a seed.
- **Fix.** A voter without a leader also names its address in its queries of the other voters.
- **Cost.** A field of `ReadVoterState`. Such an election takes about 6 s.
- **Test.** `faults/operations/test_failure_after_move.py`.
