# N593: copies of discards counted twice after a start within a running export

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** The link's bytes were too high.
- **Cause.** The attempt at N401 counted each meter's discards as a class of its own.
- **Fix.** That attempt was undone.
- **Cost.** N401 is open.
- **Test.** Those of N592.
