# M6: element 130 selected neither the link, the sampling rate nor the running total

- **Found by.** The model tester of formats.
- **Symptom.** On UDP, two routers behind a mediator were billed on one link. One router's rate gave the other 12,000,000 bytes for 1,200,000. Their totals of one flow were subtracted.
- **Cause.** A sender's address always replaced the record's. The value of scope 130 was ignored, and the keys of totals lacked it.
- **Fix.** The record's address selects the link if a mapping names it. A rate with scope 130 or 131 applies only to records that name that address, or none. A router without a rate gets the default one, or else the latest with an alarm. Totals have it in their key; one that an earlier release stored moves to its new key at its next record.
- **Cost.** Messages with element 130 are split by its value. It caused [N300](../running-totals/n300-total-after-return.md).
- **Test.** `faults/formats/test_mediator.py`.
