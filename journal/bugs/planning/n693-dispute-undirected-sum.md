# N693: under `sum`, a dispute's own rate lacked the bytes without a direction

- **Found by.** The model tester of operations.
- **Symptom.** The bill and the peer had 101 Mbit/s. `dispute` gave 100 as our rate, and 1% as unexplained.
- **Cause.** Its curves had only the two directions.
- **Fix.** The curves behind each rate also have the bytes without a direction, with their framing and time shift. Only `sum` uses them.
- **Cost.** None. Samples are still compared by direction.
- **Test.** `test_own_rate_includes_undirected_bytes`.
