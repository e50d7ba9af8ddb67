# M14: HTTPS adopted an unusable replacement certificate (also G7)

- **Found by.** The model tester of formats.
- **Symptom.** HTTPS served an expired or foreign certificate that the log called ignored.
- **Cause.** HTTPS followed the file without the checks of RPC.
- **Fix.** HTTPS takes the node's credential only after `renew_certificate`, which now also checks the signature. A separate `https_certificate` must not have expired.
- **Cost.** None.
- **Test.** `faults/formats/test_https_reload.py`.
