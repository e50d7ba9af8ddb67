# N43: a group named `..` could not be used over HTTP

- **Found by.** The model tester of operations.
- **Symptom.** The dashboard showed "HTTP status 404".
- **Cause.** URL parsers resolve the segments `.` and `..`, even if they are escaped.
- **Fix.** New groups and `taps add` refuse both names. For an existing one, the dashboard names the cause.
- **Cost.** An existing one needs the command line.
- **Test.** `faults/planning/test_dot_names.py`.
