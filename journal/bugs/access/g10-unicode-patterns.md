# G10: rules with `\w` exceeded the memory budget

- **Found by.** The model tester of limits and access control.
- **Symptom.** 15,000 rules took 1,542 MiB with a budget of 512, and checking 5,000 took over 100 s.
- **Cause.** All parsed patterns were kept, compared in pairs, and identified by their debug output.
- **Fix.** Rules keep the text. Each pattern is parsed when it is needed, and identified by a binary encoding.
- **Cost.** Each pattern is parsed three times. The lint no longer recognises equal patterns with different texts.
- **Test.** `faults/limits/test_large_regex_rules.py`.
