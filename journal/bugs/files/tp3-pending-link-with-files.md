# TP3, BL12: a link that only files fed stayed pending

- **Found by.** The model testers of taps and of bills.
- **Symptom.** No report waited for the link, and it and its group were complete although a file was missing.
- **Cause.** Only a live tap activated a pending link.
- **Fix.** A file command activates it from the interval of its first saved record, also if the command fails later.
- **Cost.** One read of the control state for each link of a file command.
- **Test.** `faults/mappings/test_pending_link_with_files.py`.
