# OT4: a tap panicked if the restored backup lacked its link

- **Found by.** A model tester who followed the manual's procedures.
- **How it showed.** "no entry found for key" instead of the documented error, in a live tap that ran during a restore.
- **Cause.** The report of the fence indexed the registry with a tap that the restored state did not have.
- **Fix.** Such a tap reports nothing, and exits with the error of its fence.
- **Test.** `test_running_tap_exits_without_panic`.
