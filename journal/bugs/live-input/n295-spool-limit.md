# N295: a UDP tap loses input while the cluster is blocked (open)

- **Found by.** The model audit of the promises.
- **Symptom.** The manual promised that no blocked state loses data. A tap that waits beyond `--spool-limit-mib` drops datagrams,
  and marks their intervals.
- **Cause.** UDP cannot make the exporter wait, and the spool is finite.
- **Fix.** None is possible. More different inputs exist than states of a finite disk, so two outages with different traffic
  must end with the same spool.
- **Test.** `test_datagrams_survive_outage[spool-limit]` fails, and `[spool-limit-marked]` shows the mark.
