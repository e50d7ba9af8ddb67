# N675: in IPFIX files, one router's records are dropped as copies of another router's

- **Found by.** The model tester of input.
- **Symptom.** Half the bytes are missing in complete intervals, if one router meters a pair of interface indexes only on ingress, and the other meters the same pair only on egress.
- **Cause.** Files name no router, so both share one choice of meter.
- **Fix.** None; not built. A choice for each domain would count every packet twice for a router whose ingress and egress line cards have different domains. Headers and interfaces are the same in both cases. Only matching each record with its copy separates them, which N261 needs too.
- **Cost.** None.
- **Test.** `test_files_of_routers_with_one_meter_each_count_in_full` in `faults/files/test_backfill_of_two_routers.py`, which fails.
