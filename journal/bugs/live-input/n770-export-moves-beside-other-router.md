# N770: the downtime of a moved export is unmarked beside a router with its domain id

- **Found by.** The model tester of the last repairs.
- **Symptom.** 240,000 of 600,000 bytes in a measured interval.
- **Cause.** The other router's session is the latest one at another address, so the moved export has no predecessor. Before the second fix
  of N447, this needed equal clocks.
- **Fix.** Not tried. Undoing that fix would bring back an unmarked downtime beside another router, and false marks at an added domain.
- **Cost.** None.
- **Test.** `faults/live/test_export_moves_beside_other_router.py`, which fails.
