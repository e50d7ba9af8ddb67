# Two ways in which healthy routers lost their polled counters

Both were found by reading. They left intervals unchecked, which a statement says, and changed no byte.

| symptom | cause | fix | test |
|---|---|---|---|
| After `links apply` and a change of the leader, the hour's earlier intervals were unchecked on all links of the tap | The samples that the tap repeats belonged to the poller, which each change of a mapping replaces | They outlast the poller | `test_polls_outlast_change_of_mappings_and_restart_of_all_nodes` |
| A router with over 56 mapped interfaces that did not answer made the polls of all other routers late | Each 8 interfaces took 3 s to time out, and the poll after the boundary waited for the one before it | No request begins after its poll's deadline | `router_that_does_not_answer_delays_no_request_past_its_deadline` |
