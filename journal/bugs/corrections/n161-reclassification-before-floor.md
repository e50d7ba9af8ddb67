# N161: a reclassification missed flows that were counted past retention

- **Found by.** New seeds of the simulator (104223 and 105041).
- **Symptom.** A few flows kept the labels of the earlier rules.
- **Cause.** A reclassification can start one join window before the floor. Late records of that window are past retention,
  so it did not label them again.
- **Fix.** It starts after the last interval with such records.
- **Cost.** It applies from cluster version 4 on. The two seeds have other histories now, and were not repeated.
- **Test.** `test_reclassification_is_refused_or_relabels_flow_just_before_floor`.
