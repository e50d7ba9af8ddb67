# N19: an unsampled router's files were scaled by the rate of the link's other router

**Found by.** The model tester of input.

**Symptom.** 19,050,000 bytes for 12,120,000, as an estimate.

**Cause.** Every ended file session of the domain passed its sampling rate on to a new one.

**Fix.** A session inherits nothing if it begins within the time of consecutive messages with other numbers.

**Cost.** A router whose first message precedes those messages, or has the number 0, still inherits the rate.

**Test.** `faults/files/test_two_router_files.py`.
