# S2: a seal deleted batches that repair had copied

Found by the model tester of storage.

- **Symptom.** 20,000 of 120,000 saved bytes remained after a crashed tap's nodes were replaced.
- **Cause.** Only the stream's eligible nodes knew its saved prefix, and the seal asked only them.
- **Fix.** Repair commits the prefix of what it copies. Unless authoritative nodes cover every pair, the seal asks all members.
- **Cost.** If such a pair has lost a node, the tap waits until every member answers or is removed. If both nodes of a pair are gone, the
  time after the seal is still marked, since nothing proves that repair had the last batch.
- **Test.** `test_crashed_tap_repair.py`.
