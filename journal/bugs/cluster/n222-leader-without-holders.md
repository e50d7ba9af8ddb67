# N222: a leader that was cut off from both holders of a batch stopped all reports

- **Found by.** The model tester of the core.
- **Symptom.** Four of five nodes reached each other, but the leader only two of them. No report appeared within 120 s.
- **Cause.** A leader resigned only if most voters could not reach it.
- **Fix.** A leader that lacks a two-way link with at least two members asks the other voters to count theirs. It transfers the
  leadership to one that lacks fewer in two consecutive checks.
- **Cost.** One probe of each member every 8 s. With dedicated voters, the leader at first probed only members that were down, and
  so missed a link that failed only from its side. It now calls the others over its existing connections.
- **Test.** `faults/storage/test_leader_without_holders.py`; for dedicated voters, only on a simulated network:
  `leader_that_cannot_call_two_members_resigns`.
