# N410: a node in a crash loop stopped all reports

- **Found by.** The model tester of the core.
- **Symptom.** A follower was killed 3 s after each start, and restarted after 2 s. Processing stood still, and all nodes were
  `up`.
- **Cause.** Only 4.5 s of silence counted as a failure, so the node kept its partitions, and began their work again each time.
- **Fix.** The leader recognises a new process by its first poll. Each such restart within 10 minutes of another counts as a
  failure, so the third makes the node `flapping`.
- **Cost.** A planned restart counts too, if the leader has seen another one of that node within 10 minutes.
- **Test.** `faults/engine/test_owner_crash_loop.py`.
