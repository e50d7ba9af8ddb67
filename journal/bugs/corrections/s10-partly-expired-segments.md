# S10: expired server names stayed on disk

- **Found by.** The model tester of storage.
- **Symptom.** A name was still in both segments 40 s after a retention of 10 s.
- **Cause.** A segment was compacted only once half of it had expired.
- **Fix.** Twenty times in a retention period, every segment with an expired batch is compacted.
- **Cost.** The segments at the floor are rewritten that often.
- **Test.** `test_expired_server_name_leaves_disks`.
