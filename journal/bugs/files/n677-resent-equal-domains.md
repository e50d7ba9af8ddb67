# N677: resent files of two routers with one domain id left a false mark

- **Found by.** The model tester of input.
- **Symptom.** 5 exact intervals were partial, because a second process had been silent.
- **Cause.** Sequence numbers show the second router only after its file. The state of resent files lifted the mark with the next file, whose marks are not reported if it is still saved.
- **Fix.** That state's coverage is updated directly after each file.
- **Cost.** None.
- **Test.** `faults/files/test_series_with_equal_domain_ids.py`.
