# N297: `backup` failed while both holders of a ledger blob were down

- **Found by.** A lead of a model tester.
- **Symptom.** "cannot read the ledger of tap", with three of five nodes and all reports available.
- **Cause.** Any unreadable blob ended the command.
- **Fix.** A blob whose first holders are both down is left out, with a warning. A restore treats it as lost.
- **Cost.** After the restore of such a backup, files of that page's time can be refused.
- **Test.** `test_backup_is_restorable_while_ledger_holders_are_down`.
