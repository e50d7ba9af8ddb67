# N350: two-way records of meters with opposite orientation counted twice

- **Found by.** The model tester of the fixes of live taps.
- **Symptom.** 600,000 bytes for 300,000, and measured behind NAT.
- **Cause.** The fix of [N245](n245-two-way-copies.md) gave reverse halves their own meter, and only equal flow keys were marked.
- **Fix.** Halves are compared by their remote endpoint, bytes and times, and from 100 kB also by their flow key and rate. If the first reverse half of a pair, or its first forward record, has a copy in the other class, both classes share one choice.
  That copy may come before or after it, so a tap can start between two meters' records. Other copies are marked, because a later match can be chance, and a wrong merge would lose half of the traffic.
  The first match can be chance too, if its flow keys differ: two connections from opposite sides with one remote endpoint and crosswise equal bytes look like NAT. That dropped all later replies without a mark.
  Such a merge now needs a second match. Without one among 64 samples of each class, over at least 10 minutes, it is undone and its time is marked.
- **Cost.** Those samples in collector 4. A chance merge stays unmarked in shorter input, or if a standby that lacks its first records takes over before then. Tables of samples, the first record of each class in the stored state, and a flag and a time range in each stored choice. If both classes have counted the same time before the merge, it is partial.
- **Test.** `faults/live/test_cross_pair_flows.py`, `test_replies_count_after_chance_match_of_first_connections` in `faults/known/test_open_remainders.py`, `test_opposite_two_way_meters_count_once_without_first_original` in `faults/known/test_open_meters.py`, and `crates/splitpath-netflow/tests/class_merges.rs`.
