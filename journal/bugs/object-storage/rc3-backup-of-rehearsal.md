# RC3: `restore` chose the backup of a rehearsal

- **Found by.** The model tester of recovery.
- **How it showed.** The restored cluster had the rehearsal's withdrawal and bill.
- **Cause.** State versions alone decided that one generation had continued another.
- **Fix.** With two generations, `restore` [needs `--backup`](../../design/restored-identity.md#which-backup).
- **Cost.** A second restore within retention needs that option.
- **Test.** `test_restore_after_rehearsal.py`.
