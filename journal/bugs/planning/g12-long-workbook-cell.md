# G12: a workbook failed on a long list of links

- **Found by.** The model tester of limits and access control.
- **Symptom.** With 1,000 links, `hours`, `statement` and `links` as xlsx gave 503.
- **Cause.** A cell holds 32,767 characters.
- **Fix.** A longer text ends with an ellipsis in a workbook.
- **Cost.** None.
- **Test.** `faults/limits/test_long_workbook_cell.py`.
