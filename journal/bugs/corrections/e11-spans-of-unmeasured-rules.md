# E11: costly rules delayed a report by 13 times the maximum lag

- **Found by.** The model tester of the engine.
- **Symptom.** The report came after 109 s instead of about 12 s.
- **Cause.** Spans, which cannot be shed, were sized by an assumed rate.
- **Fix.** After a start or a change of the rules, spans begin at 64 KiB per owner and at most double, until 5 s of work are
  measured.
- **Cost.** More commits in those seconds.
- **Test.** `faults/engine/test_shedding_delay.py`.
