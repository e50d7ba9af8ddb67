# N7: an administrative command on a hung disk stopped all reports

- **Found by.** The model tester of the core.
- **Symptom.** After `rules activate` reached a follower with a hung disk, no report appeared for 30 s.
- **Cause.** The audit entry was written on the thread that also runs the owner.
- **Fix.** A thread of its own writes the entries. An action waits 250 ms for that, and not at all while the disk is stalled.
- **Cost.** A node that dies with a hung disk loses the entries that wait; its log has them.
- **Test.** `test_report_is_published_beside_hung_follower`.
