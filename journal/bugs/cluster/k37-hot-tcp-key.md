# K37: a hot TCP key exceeded the memory budget

- **Found by.** The model tester of the recorded bugs.
- **Symptom.** 40 million records with 2,000 names on one key took 411 to 555 MiB with a budget of 256.
- **Cause.** A holder collected all records of a hot key in a chunk before it sorted and combined them.
- **Fix.** It combines them whenever their number has doubled. The peak was then 239 MiB.
  Since [E13](../corrections/e13-hot-key-passes.md), an owner also divides a step by time, so a hot key need only fit for one slice.
- **Cost.** Not measured. One partition's live flows, its input of one slice, and its input of a correction's step are still never
  divided. That needs a unit of commits and checkpoints below the partition, which was not attempted.
- **Test.** `test_hot_tcp_key_stays_within_memory_budget`.
- **Second cause.** One run in four still peaked at 315 MiB. `heaptrack` showed about 60 MiB for each chunk that a holder was
  hashing, and two such chunks at the higher peak. Only the number of threads limited them, and a cancelled request gave back its
  permit while its hashing went on. The permits now follow from the budget, and last until the work ends. Below a budget of 1 GiB,
  a holder therefore hashes one chunk at a time.
- **What remains.** With a budget of 256 MiB, records within 20 s gave these peaks. No node crashed, and the totals were exact.
  The join holds 30 s of a key's records in memory, so the first row needs a join that spills to disk. No fix was attempted.
  `test_key_with_distinct_attributes_stays_within_memory_budget` fails.

  | records | keys | distinct field | peak |
  |---|---|---|---|
  | 3 million | 1 | application protocol | 1,072 MiB |
  | 3 million | 20,000 | application protocol | 384 MiB |
  | 12 million | 20,000 | server name | 297 MiB |
  | 12 million | 1 | server name | 95 MiB |
