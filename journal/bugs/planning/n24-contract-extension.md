# N24: a later end did not extend a contract

- **Found by.** A model tester.
- **Symptom.** The command changed nothing, and exited 0.
- **Cause.** The bounds of `apply_change` and `end_contract` kept the existing end.
- **Fix.** A command that cannot move an end is refused, and names the one that can. See also [N75](n75-price-across-pause.md).
- **Cost.** Two commands that had no effect now fail.
- **Test.** `faults/planning/test_contract_extension.py`.
