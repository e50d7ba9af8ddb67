# N335: `convert` refuses a file in which a domain falls silent

- **Found by.** The model tester of the fixes of files.
- **Symptom.** A valid IPFIX file was refused after the fix of N264.
- **Cause.** A trace cannot store the mark of a silent exporter.
- **Fix.** None: the refusal is intended, because the trace would be reported as complete. `tap` sends that file with its mark.
- **Cost.** The changelog states the refusal.
- **Test.** The tester's case expected the conversion, and was not kept.
