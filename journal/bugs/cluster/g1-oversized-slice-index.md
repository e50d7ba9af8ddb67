# G1: one datagram of rejected records stopped all reports

- **Found by.** The model tester of limits and access control.
- **Symptom.** Nothing more was planned: "header of 20713324 bytes exceeds its limit".
- **Cause.** A page of the slice index ended only at a batch, and one batch can mark millions of intervals.
- **Fix.** A page also ends at a time, and names the remainder. The holder sums overlapping marks before it expands them, and only
  within the requested time. A rejected NetFlow or IPFIX record of over 31 days is dated by its export time.
- **Second fix.** With paging alone, marks of 25 years took 3.9 GB, and their correction had not ended after 240 s. The planner now
  drops past slices as they arrive. Over 93 marked days without records before the first stored hour become one reported loss,
  which marks any later backfill of that tap up to their end, and cannot be lifted. The peak was then 155 MiB.
- **Cost.** A field in the request and in the response.
- **Test.** `faults/limits/test_oversized_slice_index.py` and `pages_sum_to_the_slices_of_all_rows`.
