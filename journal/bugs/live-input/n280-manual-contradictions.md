# N280: the manual contradicted itself

- **Found by.** The model tester of operations.
- **Symptom.** Some promises were unconditional on one page and limited on another.
- **Cause.** Limits were added without changing the promise.
- **Fix.** Most now agree. These keep their limit: a new node, or one on a copy-on-write file system, needs free space to start; a restart of the whole cluster needs more than a majority of the voters (K32); a majority of slow clocks delays reports (K36); a standby can lose one increase of running totals (K52); the previous hour is corrected shortly before the open one ends; and each removed node, revocation and restore adds a few bytes to the control state.
- **Cost.** None.
- **Test.** Those of K32, K36 and K52.
