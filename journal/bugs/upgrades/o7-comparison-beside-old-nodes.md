# O7: a tap on the first upgraded host stopped saving

- **Found by.** The model tester of operations.
- **Symptom.** It could not compare a file with a batch that only nodes of 0.2.0 held.
- **Cause.** Those nodes do not serve digests.
- **Fix.** Below cluster version 3, the upgraded node first copies the batches from them.
- **Cost.** Further copies of the compared batches, until they expire.
- **Test.** `test_tap_on_first_upgraded_host_keeps_saving`.
