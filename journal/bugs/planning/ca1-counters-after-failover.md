# CA1, CA2, CA4, CA5: interface counters were lost, or not checked again

- **Found by.** The model tester of the core, from a record of requests under faults.
- **Test.** `faults/field/test_tolerance_change_after_failover.py`, `test_delayed_counter_import.py`, `test_saved_counters_survive_resumed_leader`, `test_refused_import_stores_no_sample`.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| CA1 | A tolerance went from 3 to 100 and back, and the leader stopped. Hours with 100 of 900 Mbit/s stayed complete | The next leader compared only the last checked version of the link settings with the current one. The hours were published between them | Every version in between is compared. Storing the version at each change would not suffice, since two changes can also come within one pass of a leader |
| CA2 | A leader that resumed from a pause deleted an import that its successor had saved | It proposed the whole document without a condition | The write is a request of its own topic, so only one can follow the state from which it was read. That needs cluster version 6 |
| CA4 | An import that failed on a later day did not say that earlier days were saved | Each day is one request | The error says so. The import is still not atomic, and repeating it is harmless |
| CA5 | An import that had waited on a paused leader replaced a later, corrected one | It had no request id, so each copy took effect | It is a request of the same topic, which ends once its published hours are checked |
