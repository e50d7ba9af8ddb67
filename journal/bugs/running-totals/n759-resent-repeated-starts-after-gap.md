# N759: with repeated starts, a missing file that is sent with its series leaves wrong intervals

- **Found by.** The model tester of the fixes of files.
- **Symptom.** The next interval is measured with 550,000 of 600,000 bytes, without a mark. 0.3.0 passes the cases with a withdrawal.
- **Cause.** The first delta after the gap was spread over the missing file's time, and that file lifted the mark. The search for such records missed two kinds. It ignored overtaken deltas of up to 330 s, which can be from concurrent flows. After a withdrawal, the state of resent files had not had the later record, and the log had only its last piece.
- **Fix.** The current state lists the overtaken deltas of any duration in messages that fill a known gap. A saved record that spans one is marked. If it is partly withdrawn, the ledger's list of records shows its start, and the rest is marked.
- **Cost.** Those intervals are partial until they are withdrawn and sent again.
- **Still open.** A partly withdrawn record is not found if its file has no list (262,144 records or more), or live input shares the time. Its last piece does not show whether it began in the gap, and marking every cut piece would mark series that were correctly withdrawn. Short deltas are not listed for rows of nfdump, or for a file before the first one, which fill no known gap.
- **Test.** `faults/files/test_resent_repeated_starts_after_gap.py`.
