# N572: the loss of an empty close made all reports unreadable

- **Found by.** The model tester of the fixes of storage.
- **Symptom.** One site closed an hour without records while the other was stopped, and was destroyed.
- **Cause.** The fix of P7 wrote a publication to that site alone (see N484).
- **Fix.** An empty close gets no publication while only one of several zones is up.
- **Cost.** Reproducing a result from before that close needs the printed `--unpublished-from`.
- **Test.** `test_reports_outlast_loss_of_site_that_closed_empty_hour`.
