# O14: a quick second restore hid versions from `traffic`

**Found by.** The model tester of operations.

**Symptom.** `traffic` had 15,000 bytes where `report` had 50,000.

**Cause.** The first number was compared with the previous restore only, and fell below the publications in the backup.

**Fix.** It must also exceed the last publication number.

**Cost.** None.

**Test.** `faults/operations/test_second_restore.py`.
