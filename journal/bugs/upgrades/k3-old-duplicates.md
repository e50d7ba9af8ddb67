# K3: datagrams that repeated after 1,024 others counted twice

- **Found by.** The model tester of known issues.
- **Symptom.** 1,550,000 bytes for 1,500,000, unmarked.
- **Cause.** Only the hashes of the last 1,024 datagrams were kept.
- **Fix.** A session also keeps up to 512 ranges of received numbers with their export times, and joins the shortest ones when it has more. An older datagram inside a range is dropped. One that precedes all ranges is counted and marked.
- **Cost.** Collector 4; up to 20 KiB per session. Constant sequence numbers still have only the hashes.
- **Test.** `test_repeated_datagrams_count_once` in `faults/known/test_known_repeats.py`.
