# R13: `nodes remove` accepted a whole zone

- **Found by.** The model tester of recovery.
- **Symptom.** All data moved to one zone. `versions verify` also copied the archive to a vote-only node.
- **Cause.** Only `drain` checked the zones, and `verify` asked every member.
- **Fix.** `remove` checks them too, unless it has `--force`. `verify` skips vote-only nodes.
- **Cost.** None.
- **Test.** `test_two_zones_remain`, `test_vote_only_node_stores_no_reports`.
