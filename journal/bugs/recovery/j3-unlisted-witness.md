# J3: a forced quorum did not ask a node that no list names

- **Found by.** A model's reading of the journal.
- **How it showed.** `force-quorum` accepted a replaced voter, and dropped published reports.
- **Cause.** The node that knew better had joined after that voter stopped, and was in no seeds.
- **Fix.** A node without a leader polls every member, so the former voter now also names the nodes that have polled it in the last minute. While that node is stopped, no running process knows of it, and the bug remains.
- **Cost.** None.
- **Test.** `test_override_from_replaced_voter_asks_node_that_joined_later`.

**Still open** (`test_override_from_replaced_voter_keeps_reports_of_stopped_unlisted_node`). Take two histories in which node-5 stops. In one, the other four voters are destroyed at once.
In the other, two nodes join, one replaces node-5, an hour is published, all voters are destroyed and the last node is stopped. node-5's disk, the configuration files, the operator's answers and
every running process are equal in both, and the override is the only way on in the first. So no check can refuse the second. The unpublished hours are partial in both, and no version number is used again.
When the stopped node returns, it follows the forced log. Only a backup in an object store could tell the histories apart, and `force-quorum` does not read it.
