# A late record waited for the restoration of shed labels

- **Found by.** CI. `test_late_record_is_counted_before_shed_labels_are_restored[shed]` failed once, and passed in seven other runs.
- **Symptom.** A late record was not counted within 60 s, while the restoration was still in its first step.
- **Cause, from reading.** A holder chooses the thread pool from its own state. If a correction's request arrives before the state that has that correction, it
  takes the background pool, where one step of the restoration can last minutes. 0.5.0 has the same code. The logs of the failure do not prove that this was its cause.
- **Fix.** Beside a preemptible correction, an unknown revision takes the compute pool.
- **Test.** `unknown_correction_does_not_queue_behind_a_preemptible_one`.
