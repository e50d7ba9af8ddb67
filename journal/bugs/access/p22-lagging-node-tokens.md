# P22: a lagging node decided on credentials (also H7, H8)

**Found by.** The model tester of statements, bills and disputes.

**Symptom.** A resumed node acted on a revoked admin token. A restarted one answered 401 to valid tokens.

**Cause.** Tokens and certificates were checked against the local state only.

**Fix.** An API request with a token fetches the state first, and gets 503 without a quorum. A change is checked again after its body has arrived. An administrative RPC does the same for its certificate, except the recovery commands. A read by RPC is checked again after its handler.

**Cost.** One round trip to the leader for each API read with a token and each administrative RPC, and two for an HTTP change.

**Test.** faults/history/test_stale_tokens.py, faults/planning/test_token_on_lagging_node.py.
