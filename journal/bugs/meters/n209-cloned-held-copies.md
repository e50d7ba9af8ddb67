# N209: held copies were restored under two addresses

- **Found by.** The model tester of the fixes of takeovers.
- **Symptom.** 1,200,000 bytes for 600,000 after an export returned to its first address.
- **Cause.** The fix of [N121](n121-copy-filter-continuity.md) cloned them with the state of their pairs.
- **Fix.** A change of address discards the held copies.
- **Cost.** They count as rejected, with a mark, if their meter was removed.
- **Test.** `faults/live/test_followed_state.py`.
