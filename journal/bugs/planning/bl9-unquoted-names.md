# BL9: a pasted remedy ran part of a link's name

- **Found by.** The model tester of bills and access.
- **Symptom.** `--tap AT&T` ran `T`, and `confirm-restore east west` confirmed two other links.
- **Cause.** The quoting function was in a crate that `splitpath-source` cannot use, and other messages omitted it.
- **Fix.** `splitpath_record::quote_argument`. All string literals were searched for commands with a placeholder: the refusal of a file, the note of a restore, the
  remedies for a slow owner and a missing credential, and the path of the creation marker lacked it.
  The model tester of this change found one more, in the empty dashboard (VB8).
- **Test.** `faults/bills/test_printed_commands.py`, `test_pasted_link_names.py`.
