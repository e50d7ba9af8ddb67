# O13: a node without a zone counted as a site

- **Found by.** The model tester of operations.
- **Symptom.** `status` promised to survive a site's loss, although both copies of a batch were at one site.
- **Cause.** The empty zone was one more zone, and `provision` checked only its arguments.
- **Fix.** Such a node is a cause under `Zones`. `provision` refuses a new host without a zone if an existing one has a zone.
- **Cost.** None.
- **Test.** `test_node_without_zone.py`.
