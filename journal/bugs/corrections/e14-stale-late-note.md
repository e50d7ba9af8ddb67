# E14: the note on pending late records stayed for ever

- **Found by.** The model tester of the engine.
- **Symptom.** Hours between two hours with late records kept it.
- **Cause.** The note follows the bounds of the late blocks, and a correction published only hours whose counters changed.
- **Fix.** A correction also gives an hour a version if it removes that note.
- **Cost.** Such a version has the counters of its predecessor.
- **Test.** `faults/engine/test_stale_late_note.py`.
