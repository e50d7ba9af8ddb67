# P17: `taps add` accepted the name of a group

**Found by.** The model tester of statements, bills and disputes.

**Symptom.** The link's statement showed the group, and every later `links` change failed.

**Cause.** Names were checked only when the links changed.

**Fix.** `taps add` reads the groups after it has read its request's index. A concurrent change of the links uses that index, so the request is superseded and checks again.

Requests have an index only from cluster version 4. Until then, the leader proposes both commands one at a time, and refuses a tap with the name of a group that it has just stored.

**Cost.** Before `nodes finish-upgrade`, the race remains under a leader of an earlier release, or if the leader changes between both commands. The state machine cannot close it, because nodes of that release must apply the commands alike.

**Test.** faults/planning/test_tap_group_name.py and `test_concurrent_tap_and_group_never_share_name_during_upgrade`.
