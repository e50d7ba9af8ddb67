# K44: hot keys delayed corrections (not reproduced)

- **Found by.** Earlier runs, as the model tester of the recorded bugs listed them.
- **Symptom.** At 240 nodes, a stage took 32 to 44 s instead of 23.
- **Tried.** 5 nodes, 6 million flows, and a late file in the open hour. Version 1 took 0.8 s with 20% of the records on hot keys,
  and 0.6 s without. One run of each, and none at a larger size.
