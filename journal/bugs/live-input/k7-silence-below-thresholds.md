# K7: missing traffic below fixed thresholds was measured and complete

- **Found by.** The model tester of recorded bugs.
- **Symptom.** A router with half of a link stopped: 30,000 bytes for 60,000, without a mark.
- **Cause.** One quiet interval ended a steady period, and a new domain needed records in three intervals.
- **Fix.** One quiet interval is allowed. The third interval of a new domain needs only a message, which shows that it has exported for a whole interval.
- **Cost.** None.
- **Test.** `one-quiet-interval-before` and `two-intervals-of-history` in `faults/known/test_known_marks.py`.
- **Still open.** No rule can fix the other cases, because equal inputs need opposite results. A router whose meter has failed (`templates-continue`) sends the messages of an idle one
  (`test_idle_router_that_sends_templates_is_no_loss`). A record with interface 0 is the same whether its packets left by the link (`1.9-percent-of-domain`) or were the router's own
  (`test_own_traffic_of_router_does_not_mark_small_link`), and either can have any share.
