# N416: future-dated input stopped the saving of all taps

- **Found by.** The model tester of the core.
- **Symptom.** A file of next year filled two disks. Another tap's one-row file was still refused 150 s after a withdrawal and a
  retirement.
- **Cause.** The slowest tap could use all space, in the hope that its watermark would advance. Nothing freed it
  ([N417](../files/n417-withdrawn-future-records.md)).
- **Fix.** A batch that advances no watermark, and has only records over a day ahead, leaves 15% of the capacity free in the file
  system. A withdrawal frees its space.
- **Cost.** That command waits earlier.
- **Test.** `test_other_tap_saves_after_file_larger_than_disks`.
- **Live input.** A live tap's batches advance its watermark, so the reserve did not apply to them. Applying it was rejected: the
  refusal stops the watermark that frees other taps' backlog. A live tap now rejects records that are over a day ahead, and marks
  the time of their arrival. `test_other_tap_saves_after_live_input_larger_than_disks` covers it.
