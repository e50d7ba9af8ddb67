# K8: a file that replaced marked live input erased a true mark

**Found by.** The model tester of recorded bugs.

**Symptom.** 30,000 bytes for 60,000, complete, after a CSV file or an IPFIX file with an equal domain id.

**Cause.** Only IPFIX records of another domain id made the inherited silence a mark again.

**Fix.** From cluster version 4, the first file after the withdrawal repeats the marks. Files of that domain lift them if its
id is unique, and `--retired-exporter` does in any case.

**Cost.** A complete CSV replacement needs that confirmation.

**Test.** `faults/known/test_known_marks.py`: `test_silent_router_stays_marked_after_replacement`,
`test_confirmation_lifts_mark_of_withdrawn_silence`.
