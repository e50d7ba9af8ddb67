# N124: through nfdump, two concurrent flows of one key counted every total in full

- **Found by.** The model tester of input.
- **Symptom.** 7,320,000 bytes for 240,000, as exact.
- **Cause.** A start with jitter is no part of the key, so each flow's record discarded the other flow's total.
- **Fix.** The displaced total is kept under the second of its start, and is found there again. Starts under 1 s apart are those of two flows once a record has more bytes in less time than the other total, or fewer in more. Each total is then kept under its exact start.
- **Cost.** One entry for each flow instead of each key, as for a direct export. Not fixed: flows with such starts whose totals never contradict each other, which is the same input as one flow with jitter, and those whose starts have jitter too.
- **Why the rest cannot be fixed.** Take the totals (start 0.000 s, end 600 s, 2,000 bytes) and (0.050 s, 900 s, 3,000 bytes) of one key. Two flows give these rows, and 5,000 bytes are right. So does one NetFlow v9 flow whose second message left 0.05 s earlier in its second, since the header has whole seconds, and 3,000 bytes are right. The JSON of nfdump 1.7.1 has neither the protocol version nor the header's times. The same pair holds for deltas with a repeated start (N255), and, truncated to seconds, for CSV (N390).
- **Test.** `faults/formats/test_nfdump_flow_identity.py::test_concurrent_flows_of_one_key_keep_their_own_totals`. `test_nfdump_totals_of_flows_with_close_starts_count_once` in `faults/known/test_open_files.py`.
- **In 0.5.0.** Rows that are joined although their starts differ are partial until `has_start_jitter` is declared, and `false` matches starts exactly. That also covers N255 and N390.
