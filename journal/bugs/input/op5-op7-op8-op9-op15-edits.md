# OP5, OP7, OP8, OP9, OP15: edits changed or dropped values that they did not name

- **Found by.** The model tester of an operator's work.
- **Symptom.** `--exporter ADDRESS/2` scaled domain 1 too. `detect` and `set` applied a scheduled rate at once. An unchanged links file deleted declared keys and cancelled scheduled changes.
  A file's first value of a key did not cover the past.
- **Cause.** Each edit wrote whole profiles, or a whole value, from its start to the end of time.
- **Fix.** [Edits work on single keys](../../design/exact-edits.md), end at the next scheduled change, and print old and new values. A file from an older export is refused if it would undo a change.
- **Cost.** `links apply` no longer removes a profile or a key; `exporters set FILE` does. A value for a part of a profile needs cluster version 6.
- **Test.** `faults/remedies/test_profile_changes.py`, and the tests of `profile_edit.rs`, `amendment.rs`, `link_file.rs` and `setting_changes.rs` in `splitpath-proof`.
