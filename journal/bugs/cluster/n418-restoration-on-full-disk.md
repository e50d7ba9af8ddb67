# N418: the restoration of shed labels stopped all saving on full disks

- **Found by.** The model tester of the core.
- **Symptom.** Both taps were refused for over 120 s, behind a correction that no operator could cancel.
- **Cause.** Every running correction held the floor.
- **Fix.** If a disk is full and the floor must pass its start, the leader discards a restoration or a dry run. No restoration starts
  or holds the floor until there is space again.
- **Cost.** The time that expires keeps `unclassified-overload`, and the rest is computed again. Before `nodes finish-upgrade`, no
  command can end a running restoration, so the case `unfinished-upgrade` fails.
- **Test.** `faults/engine/test_saving_beside_label_restoration.py`.
