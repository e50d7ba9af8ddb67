# K50: any local user read the prices over loopback

**Found by.** The model tester of what the manual admits.

**Symptom.** `GET /api/v1/contracts` without a credential gave another local user the prices.

**Cause.** Every loopback request was a reader.

**Fix.** Contracts, bills, statements, disputes, capacity plans, comparisons and breakdowns need a token, unless the client's socket belongs to the node's user or to root.

**Cost.** Other local users need a reader token for those. Such a connection reads /proc/net/tcp once.

**Test.** test_contracts_require_credential in faults/known/test_known_access.py.
