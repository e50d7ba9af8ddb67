# N601: discards counted twice at the upgrade from 0.3.0

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** Discards between the two meters' exports were doubled.
- **Cause.** The attempt at N401 counted each meter's discards as a class of its own.
- **Fix.** That attempt was undone.
- **Cost.** N401 is open.
- **Test.** Those of N592.
