# E12: the class names of all past rules stayed in every checkpoint

- **Found by.** The model tester of the engine.
- **Symptom.** After about 30 large rule sets, checkpoints exceeded 64 MiB, and reports stopped.
- **Cause.** A joiner's class table never dropped a name.
- **Fix.** Once the table has twice the classes of its live flows and current rules, it is rebuilt from the live flows.
- **Cost.** One copy of the live flows at that time.
- **Test.** `faults/engine/test_class_accumulation.py` and `classes_of_earlier_rules_are_dropped_unless_a_live_flow_has_them`.
