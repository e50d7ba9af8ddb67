# N279: an HTTP query copied reports to a vote-only node

- **Found by.** A model tester.
- **Symptom.** After `GET /traffic`, that node's `reports/` had the publications.
- **Cause.** A query stored each publication that it had to download.
- **Fix.** A vote-only node keeps it only in memory, while it reads it.
- **Cost.** Each query on that node downloads its publications again.
- **Test.** `faults/operations/test_vote_only_http.py`.
