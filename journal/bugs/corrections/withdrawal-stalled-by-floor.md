# A withdrawal never finished if the floor advanced while it read the log's index

- **Found by.** The simulator, in the seeds 9,430,480 and 9,454,959. It was not shown on real processes.
- **Symptom.** `status` waited for "withdrawn records to be removed", with the alarm that no node serves a batch which had expired.
- **Cause.** A withdrawal's correction looks for its blocks in all batches of the floor. The floor may advance up to the withdrawn time
  meanwhile, the holders then delete some of those batches, and a read waits for a missing batch for ever.
- **Fix.** The coordinator and each corrector begin their reads again when the floor changes, as the shared scan already did.
- **Cost.** Such a stage can be computed once more for each advance of the floor.
- **Test.** Both seeds failed before the fix and passed with it. Any change of the program gives a seed another history, and none of 1,200
  later seeds with withdrawals and short retention had the race, so no lasting test shows it.
