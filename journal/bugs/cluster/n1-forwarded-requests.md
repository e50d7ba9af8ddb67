# N1: a tap that reached every node but the leader stopped

- **Found by.** The model tester of the core.
- **Symptom.** It saved no watched file, could not restart, and its standby never took over.
- **Cause.** Only the leader served the state and the commands of streams.
- **Fix.** A node that names an unreachable leader forwards those requests for 30 s, after its own check of the tap's credential.
  For administrative commands, see [N521](n521-forwarded-commands.md).
- **Cost.** One more hop, and one attempt of 3 s every 30 s.
- **Test.** `test_unreachable_leader.py`.
