//! Deletion of expired batches.

use crate::fixture::*;
use splitpath_log::{BlockExpiry, Expiry, validate_batch};
use splitpath_record::time::DAY_MS;
use splitpath_record::{BlockInfo, SequenceSet};
use splitpath_runtime::memory::DiskFaults;

fn create_expiry(sequences: SequenceSet) -> Expiry {
    Expiry {
        sequences: STREAMS.map(|stream| (stream, sequences.clone())).into(),
        unsealed_streams: STREAMS.into(),
        ..Expiry::default()
    }
}

#[tokio::test]
async fn scattered_remaining_batches_do_not_keep_their_segments() {
    let (disk, log) = create_filled_log(400).await;
    let original_bytes = log.get_disk_bytes();
    let remaining: SequenceSet = (0..400).step_by(10).map(|sequence| sequence..sequence + 1).collect();
    log.expire_batches(create_expiry(SequenceSet::from(0..400).difference(&remaining)))
        .await
        .unwrap();
    let file_bytes: u64 = disk.list_files().iter().map(|(_, length)| length).sum();
    assert!(
        file_bytes < original_bytes / 4,
        "{file_bytes} of {original_bytes} bytes remain"
    );
    assert_eq!(get_held(&log, STREAMS[0]), remaining);

    let log = open_log(&disk.take_power_loss_snapshot()).await;
    assert!(remaining.is_subset(&get_held(&log, STREAMS[0])));
    assert_eq!(log.get_saved_prefix(STREAMS[0]).batch_count, 399);
    check_content(&log, 0..u64::MAX).await;
}

#[tokio::test]
async fn expiry_frees_a_completely_full_disk() {
    let (disk, log) = create_filled_log(100).await;
    disk.set_faults(DiskFaults {
        capacity_bytes: Some(log.get_disk_bytes()),
        ..DiskFaults::default()
    });
    assert!(log.append_batches(create_append(STREAMS[0], 100..120)).await.is_err());
    log.expire_batches(create_expiry((1..90).into())).await.unwrap();
    log.append_batches(create_append(STREAMS[0], 100..120)).await.unwrap();
}

#[tokio::test]
async fn completely_expired_sealed_streams_leave_nothing() {
    let (disk, log) = create_filled_log(30).await;
    log.expire_batches(Expiry {
        compacts_all: false,
        unsealed_streams: Vec::new(),
        ..create_expiry((0..u64::MAX).into())
    })
    .await
    .unwrap();
    assert_eq!(
        (disk.list_files(), log.describe_streams().len(), log.get_disk_bytes()),
        (Vec::new(), 0, 0)
    );
}

#[tokio::test]
async fn future_blocks_do_not_keep_the_other_blocks_of_their_batches() {
    const FUTURE_BLOCK: &[u8] = b"future";
    let (disk, log) = create_filled_log(0).await;
    let (stream, sequences) = (STREAMS[0], SequenceSet::from(0..200));
    for sequence in sequences.iter() {
        let mut append = create_append(stream, sequence..sequence + 1);
        let (_, batch) = &mut append.batches[0];
        batch.header.blocks.push(BlockInfo {
            slice_start_ms: 2 * DAY_MS,
            length: FUTURE_BLOCK.len() as u32,
            checksum: crc32fast::hash(FUTURE_BLOCK),
            ..BlockInfo::default()
        });
        batch.payload = [&batch.payload, FUTURE_BLOCK].concat().into();
        log.append_batches(append).await.unwrap();
    }
    let original_bytes = log.get_disk_bytes();
    let blocks = BlockExpiry {
        sequences: sequences.clone(),
        floor_ms: DAY_MS,
        resumable_sequence: 199,
        unproven_sequence: 0,
        withdrawn: Vec::new(),
    };
    let expiry = Expiry {
        blocks: [(stream, blocks)].into(),
        ..create_expiry(SequenceSet::default())
    };
    log.expire_batches(expiry).await.unwrap();

    let log = open_log(&disk.take_power_loss_snapshot()).await;
    assert!(log.get_disk_bytes() < original_bytes / 3);
    let batches = log.read_batches(stream, sequences.clone(), u64::MAX).await.unwrap();
    batches.iter().for_each(|(_, batch)| validate_batch(batch).unwrap());
    assert_eq!(batches[199].1.header.source_position, "199");
    let retained = log.list_blocks(stream, &sequences, DAY_MS..u64::MAX).await.unwrap();
    assert_eq!(log.read_blocks(&retained).await.unwrap(), [FUTURE_BLOCK; 200]);
    let expired = log.list_blocks(stream, &sequences, 0..DAY_MS).await.unwrap();
    assert!(log.read_blocks(&expired).await.is_err());
    assert_eq!(get_held(&log, stream), sequences);
}

#[tokio::test]
async fn expiry_of_many_segments_keeps_the_size_and_the_held_batches_exact() {
    const BATCH_COUNT: u64 = 8000;
    let (disk, log) = create_filled_log(BATCH_COUNT).await;
    assert!(list_files(&disk, "segment").len() > 700);
    for expired in [SequenceSet::from_iter([3..100, 300..7000]), (0..7500).into()] {
        log.expire_batches(create_expiry(expired.clone())).await.unwrap();
        assert_eq!(
            get_held(&log, STREAMS[1]),
            SequenceSet::from(0..BATCH_COUNT).difference(&expired)
        );
        let file_bytes: u64 = disk.list_files().iter().map(|(_, length)| length).sum();
        // A direct write pads the end of its file.
        let padding_bytes = 4096 * list_files(&disk, "segment").len() as u64;
        assert!((log.get_disk_bytes()..=log.get_disk_bytes() + padding_bytes).contains(&file_bytes));
        check_content(&log, 0..u64::MAX).await;
    }
}
