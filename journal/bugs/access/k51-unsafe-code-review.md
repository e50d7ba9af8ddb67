# K51: unsafe code and a deprecated TLS provider had no review

- **Found by.** The model tester of what the manual admits.
- **Symptom.** None is known.
- **Tried.** Every `unsafe` block under `crates/` was read against its stated precondition, and none was found to break it. No sanitizer was run.
  rustls 0.23.49 deprecates its `ring` provider only for "no support for post-quantum algorithms", which docs/operating/security.md states.
- **Open.** No independent audit of security exists.
