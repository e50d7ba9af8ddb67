# L5: a run without a link's mapping left no mark

- **Found by.** The model tester of live taps.
- **Symptom.** An interval was measured with 240,000 of 600,000 bytes.
- **Cause.** The collector's sequence advanced in a run without the link.
- **Fix.** The link's own saved numbers are compared with the next message after such a run, and the time until that message is marked.
- **Cost.** None.
- **Test.** `faults/live/test_omitted_link.py`.
