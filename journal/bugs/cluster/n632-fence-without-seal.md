# N632: the leader fenced a paused tap's stream that it could not seal

- **Found by.** The model tester of the fixes of storage and live taps.
- **Symptom.** The resumed tap only spooled, although three nodes were up.
- **Cause.** The fix of N487 committed the fence before it knew that the tails could be read. A file command beside a paused
  live tap did the same.
- **Fix.** Whoever seals a live stream only because it is silent first reads the tails in a dry run, and fences it only if
  they cover its end.
- **Cost.** One more round of requests per such seal, and a field of `ReadStreamTail`. Needs cluster version 4.
- **Test.** `faults/operations/test_removal_beside_paused_tap.py`.
- **Remains.** A node that fails between the dry run and the seal still blocks the tap, as it blocks one that starts.
