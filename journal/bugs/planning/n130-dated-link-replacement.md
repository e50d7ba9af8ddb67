# N130: a dated `PUT /links` stored nothing for a value that equals today's

- **Found by.** The model tester of operations.
- **Symptom.** A backdated membership got 204, but the history and the bill were unchanged.
- **Cause.** The body was compared with today's values, whatever `from` and `to` were.
- **Fix.** Such a value can mean "keep its history" or "replace its history", so a dated request gets 409 where the two differ. The error names the links and groups, and `POST /links/changes`.
- **Cost.** A dated `PUT` that changes one link is refused too if another has a different value in that period.
- **Test.** `faults/planning/test_dated_link_replacement.py`.
