# F24: a late file with running totals lifted its mark, although its bytes stayed in the wrong intervals

**Found by.** The model tester of files.

**Symptom.** 22,731,000 bytes for 50,001,000 in a complete interval.

**Cause.** A later total had spread them over the gap, so the late file added nothing.

**Fix.** A missing message with overtaken totals makes the gap's mark final.

**Cost.** The gap must be withdrawn and sent again in order.

**Test.** `faults/files/test_file_totals.py`.
