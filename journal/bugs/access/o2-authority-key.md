# O2: a missing authority key replaced the authority

- **Found by.** The model tester of backup, restore, upgrade and membership.
- **Symptom.** With `ca-key.pem` kept elsewhere, `provision` and `cluster up` overwrote `ca.pem`.
- **Cause.** The absence of the key was taken for a new site.
- **Fix.** An authority is generated only if neither its files nor `client.toml` exist. The key must match the certificate.
- **Cost.** None.
- **Test.** `faults/operations/test_authority_key.py`.
