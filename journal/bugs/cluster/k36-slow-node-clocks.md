# K36: a majority of slow node clocks delays every report (open)

- **Found by.** The model tester of known issues.
- **Symptom.** With two of three nodes 30 minutes behind, a live watermark is 30 minutes later, and nothing said why.
- **Cause.** No watermark passes the median of the nodes' clocks.
- **Fix.** None keeps that promise. Two slow nodes beside a right host with a node and a tap show the same readings as two right
  nodes beside that host being 30 minutes fast. The first needs the tap's watermark, and the second must refuse it. `status` now
  has an alarm with the cause and the offset.
- **Cost.** None.
- **Test.** `test_status_names_slow_node_clocks`. `test_slow_node_clocks_delay_no_report` still fails.
