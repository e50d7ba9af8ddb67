# N450: a renaming was not noticed in another domain, or beside over 128 domains

- **Found by.** The model tester of input.
- **Symptom.** Another customer's traffic was measured and complete.
- **Cause.** Names belonged to a domain, and the domain without records was evicted first.
- **Fix.** A domain expects the names of its exporter's previous one, unless that continues. Recent names protect a domain from eviction.
- **Cost.** See [N631](n631-domains-with-own-names.md).
- **Test.** `faults/live/test_router_maintenance.py`.
