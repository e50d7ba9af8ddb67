# Saved input says how it was read

**Problem.** A tap read with whatever mapping and profile it had, and the cluster assumed that those were right. Testers found eight paths on which they were not (TP1, TP4 to TP6, TP8, TP10 to TP12).
Each gave measured intervals with a thousandth to 421 times the bytes.

**One resolution.** `resolve_interfaces` gives a tap's links for an arrival time, and `select_profile` a stream's profile for an export time. Spools, watched directories, file commands and the proof all call them.

**Statements.** They are two more values of `Assumption`, so batches, withdrawals and moves carry them like the others, and no format but the enumeration changes. Taps omit them below cluster version 6.
Input without them gets no mark.

| Statement | Compared | Why |
|---|---|---|
| `AppliedMapping`: digests of the link's interfaces and of those that override them, the arrival times, and the start of the process | Once, when the coordinator reads the batch | A mapping never changes for the past. A healthy link then stores nothing, and the mark covers exactly the batch's records |
| `AppliedInterval`: an undeclared sampling interval, 1 included | At each evaluation | A profile can be declared for the past at any time |

| Option for mappings | Result |
|---|---|
| The tap marks its input when it learns of a change late | A piped run ends before it learns, and a restart forgets what to mark (TP1, TP4) |
| Keep the digests in the proof, like doubts | Doubts have whole intervals and one lag for all time, so a change would mark healthy input |
| One digest of all the tap's mappings | Adding any link would concern all, and a tap's options for other links would never match |

**Tolerance.** A running tap may be 7 s late: two polls, and a second for the clocks. The first version gave that to every process, and TP4's tests failed: a tap that had started without the cluster
read 20 minutes of backlog within those 7 s. A process now gets no tolerance for a change that precedes its start by over a second. A tap whose clock is ahead states its times by the cluster's clock.

**A rate that changes within an interval.** Confirming the old rate declares it for an interval that also has the new one. An announced rate is therefore not contradicted in an interval in which the
declared one was applied without a declaration too.

**Limits.**
- A change counts from the time at which `links apply` has stamped it. If storing it then takes over 4 s, as in an election, healthy input can get a mark.
- The kind of counters and the meter have no such statement. The decoder states them where the records allow two readings.
- A stream keeps 32 ranges of time for each applied interval, and a link 4,096 such entries.
- `tap FILE --interface` is the operator's statement about the files' time, and is not compared.
