# M17: IPFIX exporters that count messages or templates had no complete interval

- **Found by.** The model tester of formats.
- **Symptom.** 179 false gaps in one hour.
- **Cause.** Only two numberings were known.
- **Fix.** Either numbering applies after 8 steps that fit only it.
- **Cost.** Those first steps are still gaps.
- **Test.** `test_consistent_ipfix_numbering_is_no_loss` in `faults/formats/test_harmless_input.py`.
