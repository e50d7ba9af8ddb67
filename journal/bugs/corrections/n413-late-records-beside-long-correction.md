# N413: late records waited for a dry run, or for the restoration of shed labels

- **Found by.** The model tester of the core.
- **Symptom.** One late record was still missing after 60 s.
- **Cause.** The scheduler took only the late blocks after the time that any running correction had read.
- **Fix.** Late records and withdrawals no longer wait for those two kinds. Beside one, they run on the threads of live work, since
  the others can be busy with one step for minutes.
- **Cost.** The interrupted correction repeats its work from the time of the change. An operator's reclassification is not
  interrupted, because a series of late records could otherwise keep it from ending.
- **Test.** `faults/engine/test_late_records_beside_long_correction.py`.
