# N68: two refused files of one name kept each other's marks

**Found by.** A model review of the fix of F18.

**Symptom.** The intervals of a deleted `refused/flows.csv` stayed partial while `refused/flows.csv.1` existed.

**Cause.** Both had the id of the name without its copy number.

**Fix.** The id is that of the name which the file gets in `refused/`.

**Cost.** None.

**Test.** `faults/files/test_refused_name_reuse.py`.
