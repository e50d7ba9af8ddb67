# S12: a spare with a full disk blocked the replacement of a voter

- **Found by.** The model tester of storage.
- **Symptom.** The dead node was still a voter after 90 s.
- **Cause.** The leader chose the same spare again after each timeout.
- **Fix.** A spare that has not caught up ranks as failed for 60 s.
- **Cost.** None.
- **Test.** `test_voter_is_replaced_by_spare_with_working_disk`.
