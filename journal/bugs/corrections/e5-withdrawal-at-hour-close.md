# E5, H1: version 1 counted withdrawn records beside their replacements

- **Found by.** The model tester of the engine, and that of recorded histories.
- **Symptom.** Version 1 had 208,000 bytes instead of 108,000, complete and without a note.
- **Cause.** An hour waited for late records, but not for a withdrawal's correction.
- **Fix.** An unpublished hour waits while a pending withdrawal reaches into it. That withdrawal then starts beside a running
  reclassification.
- **Cost.** Version 1 is later by the rest of that correction.
- **Test.** `faults/engine/test_replacement_at_hour_close.py` and
  `test_no_version_counts_withdrawn_records_beside_their_replacements`.
