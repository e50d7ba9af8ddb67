# K70: links that lacked nothing were marked

- **Found by.** The model tester of recorded bugs.
- **Symptom.** One invalid record on link b's interface made two intervals of link a partial.
- **Cause.** Every defect went to all links of the process.
- **Fix.** An invalid record whose interfaces are known and mapped is rejected only on their links. Any other can be corrupt as a whole, and concerns all links.
- **Cost.** None.
- **Test.** `test_rejected_record_marks_only_its_link` in `faults/known/test_known_marks.py`.
- **Still open.** `template-without-record` cannot be fixed. A router that does not sample, and one whose announcement the tap has not had yet, send the same messages, and the bytes of the second must not be exact
  (`sampling_template_without_a_record_delays_briefly_and_marks_estimates`).
