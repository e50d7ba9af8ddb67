# R9: a hung disk delayed a seal by 10 s for each batch

Found by the model tester of recovery.

- **Symptom.** A restarted tap saved nothing for 90 s.
- **Cause.** Each batch tried the destinations in the same order.
- **Fix.** A destination that fails moves to the end.
- **Cost.** None.
- **Test.** `test_seal_beside_hung_disk.py`.
