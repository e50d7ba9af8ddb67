# G3: the 513th session discarded sampling rates

- **Found by.** The model tester of limits.
- **Symptom.** With 600 domains, 7,200,000 instead of 7,200,000,000 bytes, complete.
- **Cause.** The least recently used session was evicted, although it was active.
- **Fix.** An open session with templates is evicted only after an hour of silence. Messages for which no session is free are undecodable, and mark their intervals.
- **Cost.** Exporters beyond the limit need another tap.
- **Test.** `faults/limits/test_session_limit.py`.
