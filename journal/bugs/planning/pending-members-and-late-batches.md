# A result was complete without a pending member, or without just saved records (TP3, BL4)

**Found by** reading [the first fixes](coverage-differs-between-outputs.md). Both were then reproduced.

| id | symptom | cause | fix |
|---|---|---|---|
| TP3 | A group was complete although all files of a member were missing | A pending link is inactive at all times | In a group, a pending member has no inactive time, so it is unmeasured. A bill's basis omits its inactive periods, so earlier bills are unchanged |
| BL4 | A statement just after a watched file was moved was complete with half the rate | The leader learns of a running tap's batches every 2 s | A statement and `bills issue` first send `PlanLateBatches`. The leader polls the nodes, and plans at once if a stream has new late blocks |

Rejected for TP3: the same for a query of all links, since one pending link would make all traffic reports incomplete. Rejected for BL4: the request in every range query,
since each page of the dashboard would poll all nodes several times.

**Cost.** While a tap runs, a statement costs one request to each node, and 0.5 s more while a node hangs and is not marked down. After 2 s it answers without that check.
`bills issue` fails instead. A link that is put into a group for past time blocks that group's bills until it is fed or has a start.

**What remains.** Traffic queries and drafts lag by up to 2 s. A node counts a batch as saved only once its tap has said so.

**Tests.** `test_group_is_incomplete_while_member_is_pending_without_input` in faults/mappings, and faults/bills/test_late_records_of_running_tap.py.
