# N225: a file that was sent just after a live tap's start ignored earlier live input

- **Found by.** The model tester of the core.
- **Symptom.** Running totals counted 45 MB instead of 30 MB, partly without a mark.
- **Cause.** Before a stream's first saved batch, the nodes return an empty position, which the file command took for the tap's.
- **Fix.** The command waits for that batch, and so does the wait for a backlog.
- **Cost.** A file command starts up to about 2 s later beside a tap that has just started.
- **Test.** `faults/files/test_file_beside_starting_tap.py`.
