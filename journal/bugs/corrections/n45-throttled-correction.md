# N45: a correction did not start within 120 s (no bug)

- **Found by.** Seed 42 of `SuccessionScenario` in `faults/planning/test_billing_differential.py`.
- **Symptom.** After its tenth late file, `is_caught_up` stayed false until the test's timeout.
- **Cause.** The documented spacing of corrections. The log shows distances of 10 s five times, then 20, 40 and 80 s, so the next was due after 160 s.
- **Fix.** None. A seed with ten late files exceeds that test's timeout.
