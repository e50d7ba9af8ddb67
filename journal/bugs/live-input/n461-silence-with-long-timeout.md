# N461: a failed line card's marks reached back only 10 minutes

- **Found by.** The model tester of input.
- **Symptom.** With an active timeout of 30 minutes, five earlier intervals were measured with 380,000 to 580,000 of 600,000 bytes.
- **Cause.** The marks began a constant two intervals before the silence.
- **Fix.** They reach as far back as the domain's longest record on the link in the last one to two hours, as those of a sequence gap do, by at most 65 minutes ([N732](n732-silence-after-long-record.md)).
  That also holds across a withdrawal, and a change between live input and files.
- **Cost.** In collector and position 4, about 4 bytes for each of those hours that has a record across three intervals. A domain that has not yet exported a long record marks only two intervals.
- **Test.** `faults/live/test_silence_with_long_timeout.py`.
