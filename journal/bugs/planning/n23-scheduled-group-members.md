# N23: `capacity` ignored scheduled changes of a group

- **Found by.** A model tester.
- **Symptom.** A group "stayed below 80%" although a member was to leave.
- **Cause.** The forecast used today's members.
- **Fix.** Each future day has its own active members, and a capacity that ends is named.
- **Cost.** None.
- **Test.** `faults/planning/test_scheduled_group_capacity.py`.
