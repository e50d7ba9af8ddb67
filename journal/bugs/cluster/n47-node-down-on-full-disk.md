# N47: a node with a nearly full disk went down (not reproduced)

- **Found by.** One run of `test_expired_segments_are_deleted_on_full_disk[control]`, at a load average above 100.
- **Symptom.** With 200,000 free bytes, the node was `down`, and had deleted nothing after 30 s. Its log was not kept.
- **Tried.** 20 repetitions passed, and so did 55 runs on two or three cores with 0 to 400,000 free bytes. A failed test now prints the nodes' logs.
