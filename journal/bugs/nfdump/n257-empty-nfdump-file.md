# N257: an nfdump file of length 0 counted as sent

- **Found by.** The model tester of clients and connectors.
- **Symptom.** After nfdump had written to a full disk, an interval was measured with 20,000 of 50,000 bytes.
- **Cause.** A `.json` file may be JSON Lines, which can be empty.
- **Fix.** An empty watched file is refused if the link's last hour of input has rows of nfdump, whose output is never empty.
- **Cost.** None.
- **Test.** `faults/files/test_watched_links.py`.
