# N415: a retirement with a scheduled end could not be ended early

- **Found by.** The model tester of the core.
- **Symptom.** `taps restore` said that the tap is not retired.
- **Cause.** The check looked only at the tap's last change.
- **Fix.** A restoration is also accepted for a time in which reports do not wait for the tap. The hours after it lose the
  retirement's note.
- **Cost.** It applies from `nodes finish-upgrade` on, because nodes of 0.3.0 must apply the command alike. The client could send a
  retirement first, but hours after the scheduled end could close between its two commands.
- **Test.** `faults/engine/test_early_end_of_retirement.py`. Its case `unfinished-upgrade` still fails.
