# K72: a version that only added a mark named late records

- **Found by.** The model tester of the recorded bugs.
- **Symptom.** A listening gap gave the reason `late records`.
- **Cause.** The reason was chosen before the late batches were read.
- **Fix.** A correction whose late batches have no record states `input quality changed`.
- **Cost.** None. All versions of one correction still share its reason.
- **Test.** `test_version_that_only_adds_mark_names_no_late_records`.
