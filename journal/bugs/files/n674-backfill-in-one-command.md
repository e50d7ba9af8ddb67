# N674: a backfill in one command counted the other meter's copies beside live input

- **Found by.** The model tester of input.
- **Symptom.** 300,000 bytes for 200,000, in complete intervals.
- **Cause.** The check of [F9](../meters/f9-backfill-meters.md) took a file's choices of meter from its scan, which selects no link. It therefore saw only the choices from before the command.
- **Fix.** The file is decoded with the link's filters, and the choices after that are compared with the live tap's.
- **Cost.** One more pass over each new file of a link whose live tap has chosen a meter.
- **Test.** `faults/files/test_backfill_of_two_routers.py`.
