# N121: the copy filter lost its state at a takeover or a change of address

- **Found by.** The model tester of input.
- **Symptom.** Measured intervals had 600,000 of 1,200,000 bytes, or 660,000 for 600,000.
- **Cause.** Saved messages bypassed the standby's filter, and the position has only the choices of pairs with copies. A pair's key has the sender's address.
- **Fix.** The position has each pair's [history](../standby/n217-pause-before-standby-gap.md), and the choices of new pairs that have had no copy yet. With several links, it has the state at its own offset, where it had that of the shared decoder.
  A new pair starts with the choice under its exporter's first address.
- **Cost.** A standby also selects its records. After a tap of 0.3.0, or beyond 1,024 pairs, it has only the history of its own copy of the export.
- **Test.** `faults/live/test_meter_continuity.py`, `faults/known/test_open_live.py` and `crates/splitpath-netflow/tests/meter_changes.rs`.
- **Tried.** Without that history, a standby's gap counts as time that the meter has reported. With that rule removed, `test_meter_pause_is_marked_by_standby_with_gap` passes, but a rolling
  upgrade with two healthy meters leaves an exact interval partial, with 60,000 rejected bytes (`test_standby_downtime_beside_previous_release_is_no_meter_pause`). In both, the standby has copies
  whose originals can be in its gap, and only the other tap knows. The false mark takes plain use and the missing one three coincidences, so the rule stays.
