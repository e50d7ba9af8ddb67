# N277: a watched file with `.tmp` inside its name was sent

- **Found by.** The model tester of the operator's tools.
- **Symptom.** `flows.tmp4711.csv` was moved before its writer could rename it.
- **Cause.** Only a last extension could have a suffix after the marker.
- **Fix.** Any name that contains `.tmp` is skipped. `flows.part1.csv` and `flows.partner.csv` are still sent, as 0.3.0 did,
  because skipping a final name would lose its records without notice.
- **Cost.** None.
- **Test.** `faults/files/test_watched_links.py`.
