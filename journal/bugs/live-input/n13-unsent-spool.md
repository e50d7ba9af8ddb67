# N13: a run with files ignored its spool's unsaved input

- **Found by.** The model tester of input.
- **Symptom.** 80,000 bytes for 120,000, with measured boundary intervals and no warning.
- **Cause.** Only a run with a listener or `--stdin` read the spool.
- **Fix.** A run with `--watch`, or with files and `--spool-dir`, marks the times of the input after the saved position before it moves the watermark, and warns.
- **Cost.** The marks stay when the spool is sent later. A command without `--spool-dir` cannot see the spool.
- **Test.** `faults/live/test_unsent_spool.py`.
