# N510: five nodes in a ring published nothing

- **Found by.** The model tester of the repairs.
- **Symptom.** Each node reached only its two neighbours. No report appeared within 100 s.
- **Cause.** The leader reached neither holder of a batch, and no other voter reached more members.
- **Fix.** While processing needs data that the leader finds on no node, it transfers the leadership to a voter that reaches one
  of its unreachable members. Repair then copies that data.
- **Cost.** Each transfer takes about 30 s. They repeat while such a partition lasts and the data is on stopped nodes.
- **Test.** `test_hour_is_published_in_ring`.
