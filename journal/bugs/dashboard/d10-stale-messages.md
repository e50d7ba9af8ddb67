# D10: messages were wrong or stale

- **Found by.** The model tester of the dashboard.
- **Symptom.** Disputes called the node unreachable if the chosen file had changed on disk. Hourly reports kept its first waiting time. A node with an alarm counted as up for about 6 s. `demo --data-dir` said that stopping deletes its data.
- **Cause.** A browser refuses to send a changed file. The waiting time was that of the first load. The alarm precedes the change of a node's state. The demo's message ignored `--data-dir`.
- **Fix.** Disputes copies the file's content. Hourly reports links to the Cluster page for the wait. A node with that alarm counts as down. The demo says that its data is kept.
- **Cost.** None.
- **Test.** `selection.test.js` in the browser tests, for the dashboard's messages.
