# N783: a large cluster had no clock offset if one owner had few split flows

- **Found by.** An intermittent failure of the cluster tests.
- **Symptom.** With 64 nodes, `status` had no estimate for 240 s.
- **Cause.** The leader always asked the first owner, whose partitions can have fewer than 16 split flows.
- **Fix.** It asks the next owner after an empty response.
- **Cost.** The first estimate can take several rounds of 10 s. There is still none if no owner has 16 split flows.
- **Test.** `leader_without_partitions_warns_of_a_clock_offset`, which fails only now and then without the fix.
  With 28 flows/s instead of that test's 50, three of five runs had an estimate within 35 s before the fix, and all five within 52 s after it.
