# N484: the loss of one publication makes all reports unreadable

- **Found by.** The model tester of operations.
- **Symptom.** One site was stopped. The other published an hour or stored a link's capacity, and was destroyed. `report` then
  failed with "no reachable node has an intact copy", also after `release-lost-data`.
- **Cause.** Both chains of the archive are read backwards from their newest publication, and nothing moves that back.
- **Fix.** Only for documents: while one of several zones is up, they stay in the control state, which the vote-only node has too.
- **Cost.** Up to 1/32 of the state's budget. Beyond that, they are archived in one zone as before.
- **Test.** `faults/operations/test_lost_publications.py`, whose case `report` still fails.
- **Remains.** A lost publication of reports needs a restore. Its release was not tried: nothing records which earlier hours it
  had corrected, so their older versions would return without a mark.
