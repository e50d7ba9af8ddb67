# K45: 1,000 nodes collapse when they start together (not reproduced)

- **Found by.** The model tester of known issues.
- **Symptom.** 999 nodes were marked as down, with 8 elections.
- **Cause.** Unknown.
- **Fix.** None.
- **Cost.** None.
- **Test.** `cluster up --nodes 100` on 4 cores of a busy machine was ready after 7 s. After 15 s more, all nodes were up, with
  one election and no node marked as down. 1,000 nodes were not run.
