# I11: marks of reordered datagrams

Four seeds of the cluster simulator fail on 15f4ba95. Their routers are undeclared, share domain 0, and lose no datagram. No check of bytes fails.
The ranges come from `--log splitpath_engine::coordinator::proof=trace`. The proof's runs were not printed, so the causes are derived from those ranges and the source.
Nothing is fixed, and the seeds still fail. 0.4.0 has no coverage function.

| seed | wrong | observed | cause |
|---|---|---|---|
| 8000351 | check | Versions 1 to 4 have 0, 12, 9 and 0 marks. Message 1028 of a router is saved in one batch, and 1027 in the next, whose evidence is read 8 s later because of faults | Derived: until then the gap is real. Its start at 01:57 and a record age of 100 minutes give the 9 intervals. The check accepts only lifted marks of the cause `silence` |
| 8002185 | product | Version 2 lifts 2 marks after a second. The numbers of one NetFlow v9 router end at 3. A reordered message of another one has the number 3, and states a step of the clock | Derived: `match_remaining` pairs the two addresses, and `add_pair` makes that a gap, until the first router's next message. A record age of 11.8 minutes gives the 2 intervals |
| 8000645, 8002213 | product, probably | `status` names a `gap`, although the saved numbers of that router are consecutive. Each marked interval was withdrawn while the tap was saving reordered messages, and was not sent again, so it is rightly partial | Unknown. The expected cause is `withdrawn`. Guess: the withdrawal removes a run, and an overtaken message that arrives afterwards leaves a gap before the next one |

Seeds 8003192 and 8003237 have no live tap. Version 2 lifts one mark, 0.8 and 2.6 s after version 1, with equal tap bytes.
That is the symptom of I3 and of seed 7002757. Their cause was not traced.
