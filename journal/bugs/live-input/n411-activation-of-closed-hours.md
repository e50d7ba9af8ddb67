# N411: hours were published without a restored tap, and without a note

- **Found by.** The model tester of the core.
- **Symptom.** `taps restore` or `taps add` named hours that had closed but were not published. They did not wait for the tap, and
  lost the note of its retirement.
- **Cause.** A close is final, but the notes followed the tap's changes at the publication.
- **Fix.** The command records those hours, and their versions say that they closed before reports waited for the tap. It also
  discards a watermark that the planner has computed without the tap and not yet committed.
- **Cost.** The planner reads the log's index again. Before `nodes finish-upgrade`, the state has no field for those hours, and no
  other fix was tried.
- **Test.** `faults/engine/test_activation_during_backlog.py`. Its case `unfinished-upgrade` still fails.
