# J1, J21: full disks in an outage cost all history, or stopped saving

- **Found by.** A model's reading of the journal.
- **How it showed.** With one slow exporter clock, 35 days expired or nothing was saved. With a waiting reclassification, nothing was saved.
- **Cause.** A gap deleted only whole batches, and was forbidden while a command needed any of its time. A file that began in a gap was also compared with the store.
- **Fix.** A gap [starts after that time](../../design/stored-history.md#gaps-beside-waiting-work), and batches with late records lose their other blocks. The floor never replaces a gap.
- **Cost.** The command's time, the late records and their batches' headers stay on the disks. If those alone fill them, the taps wait.
- **Test.** `test_outage_with_full_disks_keeps_uploaded_time_correctable`, `test_correction_that_waits_for_store_delays_no_save`.

## A clock that stays behind (J1)

- **Found by.** CI. `[lasting-slow-clock]` then failed in 10 of 32 runs under load, with two causes.
- **No checkpoint.** A step gets none while the previous one is unfinished on a disk above 70%. If the watermarks then stand still, an idle checkpoint follows after 45 s. But that
  required that no late record was uncounted and no correction ran, and one waited for the store. So no gap could free the last hour. It is now added beside a correction that is
  still in evicted time, which finds it later like that of any step.
- **Evidence.** With that fix, 2 of 20 runs still failed: a batch that stayed for its late records took 1,300 bytes, of which 140 were records, and 880 its message ranges and assumptions,
  in its header and in the index. It now loses those once the committed proof has them.
- **Cost.** A forced quorum that returns to an earlier proof marks those batches' time, as for an expired batch.
- **Test.** That case, which passed 20 of 20 runs under load; `correction_of_evicted_time_prevents_no_idle_checkpoint`; `batch_loses_its_evidence_only_with_a_block_and_after_the_proof_has_it`.

## Hours that fill the disks (J21)

- **Fix.** If a disk refuses batches and no other gap is possible, the gap takes the hours of a reclassification that waits for the store. They keep their labels, with a note.
- **Test.** `test_reclassification_whose_hours_fill_disks_delays_no_save`.

| still open | why |
|---|---|
| Late records of evicted time fill the disks (`test_late_records_that_fill_disks_delay_no_save`) | They are saved, and an exact count needs the store. Deleting them loses saved bytes, and counting them as past retention gives lasting wrong labels in time that is promised to be correctable. The wait loses nothing while the spools last |
| The hours of a withdrawal or move do | A gap cannot take them, because bytes would stay on the wrong link. Correcting them first would publish one command in two steps, which only an unpublished hour may cause. The command's preview reads the store, so it is accepted only while the store answers, and normally pins no more than 10 minutes of backlog |
| A waiting move cannot be cancelled (`test_move_that_waits_for_store_can_be_cancelled`) | The proofs exchange their message ranges when the move is accepted, and `import_evidence` has no inverse. Deferring that until the correction would order every later batch of both links behind the store. Not built |
