# A link lacked what it needed of a sender that it had omitted (VE1, VE2, VE4)

- **Found by.** The model tester of [the exporter scope](../../design/exporter-scope.md), before its release.
- **Symptom.** A takeover dropped the first 12 records of a router that was just added to a link, or of a relay, without a mark (VE4). A gap of 15 minutes of an added router had no mark
  after a new spool (VE1). A profile without addresses that listed the domains of other routers made healthy links partial (VE2).
- **Cause.** The borrowed session was that of a link which had read further, and its messages counted as saved (VE4). The last omitted ranges came only from the collector, which is empty
  with a new spool (VE1). The scope matched profiles by address alone, but the proof expects each listed domain (VE2).
- **Fix.** A link has saved no record of an omitted sender, so a takeover gives it the records and ranges of all messages of a borrowed session. A message with uncounted totals or a defect
  gets an empty range, so the proof marks it. A session without a common message gives the last range. If the other link was ahead, that range ends before the newest message, at this link's time.
  A profile without addresses lists the senders of its domains.
- **Cost.** A link with such a profile gets the messages of all senders, and saves the state of those with a listed domain. The rest is work for each takeover only.
- **Two remainders.** With a new spool, a session that was silent for over an hour has expired, so the gap before its next message had no mark. A link now saves the last range of a router as soon as
  a mapping adds it, with its next message of any sender (`last_range_of_added_router_is_stated_before_its_next_message`). Messages that only another link had saved were lost without a mark, if the standby
  began to listen after them. That time is now `cold` if the link needs the standby's first message of that sender (`test_late_standby_marks_unsaved_records_of_added_router`).
- **Limit.** A router that was already silent for an hour when it was added is one that starts late. Only its profile shows that.
- **Test.** `test_takeover_after_added_router.py`, `test_added_router_gap.py` and `test_shared_profile_domains.py` in `faults/mappings/`.
