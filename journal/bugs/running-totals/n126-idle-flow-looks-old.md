# N126: one idle flow's record made consecutive input look old

- **Found by.** The model tester of input, on the fixes of N82 and N83.
- **Symptom.** A piped run got no state, so 9 intervals had 4,048 to 5,238 bytes for 5,000. `convert` refused consecutive files.
- **Cause.** Both judged the input by one record, although a flow is exported one idle timeout after its end.
- **Fix.** `convert` accepts an IPFIX file whose sequence numbers continue the previous one. A pipe with an old first row is decoded on trial with the stored state. It continues that state if it repeats no total, most rows of its first read are recent, and one is new. `convert` also accepts any file that repeats no total, if most of its records end after all of the previous file.
- **Cost.** Not fixed: `convert` refuses an nfdump file with running totals, and a pipe gets no state, if the file or the pipe's first read has mostly idle flows. Those rows equal the beginning of another link's file, or of input that is piped in again, which must not get the state. Judging only the running totals does not separate them either: the first total of a flow that another link has carried since the same start is the same row as this link's next total, and must count in full.
- **Test.** `faults/live/test_piped_idle_flow.py`, `faults/files/test_converted_idle_flow.py`. `test_nfdump_files_with_totals_and_idle_flow_are_converted` in `faults/known/test_open_files.py`.
