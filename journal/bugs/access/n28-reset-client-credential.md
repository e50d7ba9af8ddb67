# N28: `provision` and `cluster up` reset the client's credential

- **Found by.** A model tester.
- **Symptom.** A second run of either command reset the credential in `client.toml`.
- **Cause.** Both wrote the whole file again.
- **Fix.** An existing `client.toml` only gets the new `nodes`.
- **Cost.** None.
- **Test.** `faults/operations/test_repeated_deployment_commands.py::test_client_file_keeps_credential`.
