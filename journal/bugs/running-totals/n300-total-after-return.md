# N300: a total with element 130 counted twice after a return to 0.3.0

- **Found by.** A model's reading of the fix of M6.
- **Symptom.** 3,000 bytes for 2,000, unmarked, if this release sent one file and 0.3.0 the next.
- **Cause.** The stored total had a key that 0.3.0 does not compute.
- **Fix.** Files keep the former keys until `nodes finish-upgrade`.
- **Cost.** Until then, two routers' totals of one flow in a mediator's files are confused, as in 0.3.0.
- **Test.** `test_running_total_continues_after_return_to_previous_release`.
