# K24: a foreign binary trace was not normalised

**Found by.** The model tester of recorded bugs.

**Symptom.** ICMP ports left a flow one-sided, and an upper-case name gave `other`.

**Cause.** The reader trusted the writer.

**Fix.** It checks each record, and normalises those that need it.

**Cost.** A check of the evidence bytes per record. A name with two trailing dots loses both if it passes through a trace.

**Test.** `faults/known/test_known_decoding.py::test_foreign_trace_is_normalised_or_refused`.
