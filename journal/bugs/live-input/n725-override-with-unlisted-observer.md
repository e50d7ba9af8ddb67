# N725: `force-quorum` did not ask an observer that the client's configuration lacked

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** The command accepted a replaced voter, although a running observer knew of the replacement. The reports since then were gone.
- **Cause.** The check of N573 covered only the client's `nodes` and the voters of the most advanced log.
- **Fix.** Before it changes its log, the chosen node asks its members and seeds, and applies the same check to their responses.
- **Cost.** One request to each member. The command takes 1.5 s longer if one is silent.
- **Test.** `faults/operations/test_override_with_unlisted_observer.py`.
- **Remains.** A node that joined after the former voter had stopped is asked only if `nodes` or that voter's seeds list it.
