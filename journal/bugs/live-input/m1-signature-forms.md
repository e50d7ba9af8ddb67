# M1: a revoked certificate worked with the other form of its signature

**Found by.** The model tester of specifications and other products' bug reports.

**Symptom.** A revoked admin certificate with (r, n - s) in place of (r, s) ran `taps add`.

**Cause.** The id is the digest of the whole certificate, with its signature.

**Fix.** A certificate is refused if the digest of either form is revoked. Stored ids keep their meaning.

**Cost.** Two more digests for each handshake.

**Test.** faults/formats/test_revocation_identity.py.
