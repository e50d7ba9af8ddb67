# S5: an owner that could not reach the holders stopped all reports

- **Found by.** The model tester of storage (H11: of histories).
- **Symptom.** One of five nodes reached the leader, but neither holder. It stayed up, and no report appeared in 90 s.
- **Cause.** It retried the direct calls for ever.
- **Fix.** After a connection to a holder that is up has failed, the owner calls it through the leader for a while, by the relay
  of large clusters.
- **Cost.** That owner's reads pass through the leader meanwhile. Checkpoint parts are still read directly.
- **Test.** `test_hour_is_published_if_owner_cannot_reach_holders`, `test_node_is_cut_off_from_the_followers`.
