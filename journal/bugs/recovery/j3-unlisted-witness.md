# J3: a forced quorum did not ask a node that no list names

- **Found by.** A model's reading of the journal.
- **How it showed.** `force-quorum` accepted a replaced voter, and dropped published reports.
- **Cause.** The node that knew better had joined after that voter stopped, and was in no seeds.
- **Fix.** A node without a leader polls every member, so the former voter now also names the nodes that have polled it in the last minute. While that node is stopped, no running process knows of it, and the bug remains.
- **Cost.** None.
- **Test.** `test_override_from_replaced_voter_asks_node_that_joined_later`.
