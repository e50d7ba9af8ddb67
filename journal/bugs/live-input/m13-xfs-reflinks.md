# M13: a tap died of SIGBUS on a full XFS after its spool was copied

- **Found by.** The model tester of formats.
- **Symptom.** Signal 7 within 2 s of further input.
- **Cause.** The staging file was mapped, and a store to a shared extent needs space.
- **Fix.** XFS uses the unmapped slots, like btrfs.
- **Cost.** One more copy of the input on XFS; not measured.
- **Test.** `faults/formats/test_reflinked_spool.py`.
