//! Appends and queries without faults.

use crate::fixture::*;
use futures::future::try_join_all;
use splitpath_log::{Log, validate_batch};
use splitpath_record::time::SLICE_MS;
use splitpath_record::{Batch, Closure, SavedPrefix};
use splitpath_runtime::memory::{DiskFaults, MemoryDisk};
use splitpath_runtime::os::OsDisk;

#[tokio::test]
async fn real_files_keep_their_content_after_reopening() {
    let directory = tempfile::tempdir().unwrap();
    let open_real_log = || Log::open(create_environment(OsDisk), directory.path().join("log"), OPTIONS);
    let log = open_real_log().await.unwrap();
    // The first group has more parts than one `pwritev` call accepts.
    for sequences in [0..1500, 1500..1501, 1501..1503] {
        log.append_batches(create_append(STREAMS[0], sequences)).await.unwrap();
    }
    for log in [log, open_real_log().await.unwrap()] {
        assert_eq!(get_held(&log, STREAMS[0]), (0..1503).into());
        check_content(&log, 0..u64::MAX).await;
    }
}

#[tokio::test]
async fn concurrent_appends_share_one_write_and_one_sync() {
    let (disk, log) = create_filled_log(1).await;
    disk.set_faults(DiskFaults {
        remaining_operation_count: Some(2),
        ..DiskFaults::default()
    });
    try_join_all((1..9).map(|sequence| log.append_batches(create_append(STREAMS[0], sequence..sequence + 1))))
        .await
        .unwrap();
    assert_eq!(get_held(&log, STREAMS[0]), (0..9).into());
}

#[tokio::test]
async fn query_fails_and_names_batches_that_are_not_held() {
    let (_, log) = create_filled_log(5).await;
    log.append_batches(create_append(STREAMS[0], 7..9)).await.unwrap();
    let error = log
        .list_blocks(STREAMS[0], &(0..9).into(), 0..SLICE_MS)
        .await
        .unwrap_err();
    assert_eq!(error.to_string(), "this node lacks batches 5..7 of stream 0/0");
}

#[tokio::test]
async fn limited_read_returns_at_least_one_batch() {
    let (_, log) = create_filled_log(5).await;
    let batches = log.read_batches(STREAMS[0], (2..5).into(), 1).await.unwrap();
    assert_eq!(batches, [(2, create_batch(STREAMS[0], 2))]);
}

#[tokio::test]
async fn limited_pages_have_few_blocks_and_cover_every_batch() {
    const MAX_BLOCK_COUNT: u64 = 50;
    let (_, log) = create_filled_log(200).await;
    let mut start = 0;
    while start < 200 {
        let sequences = (start..200).into();
        assert!(
            log.limit_block_count(STREAMS[0], &sequences, &(0..u64::MAX), 0)
                .contains(start)
        );
        let page = log.limit_block_count(STREAMS[0], &sequences, &(0..u64::MAX), MAX_BLOCK_COUNT);
        assert!(log.list_blocks(STREAMS[0], &page, 0..u64::MAX).await.unwrap().len() as u64 <= MAX_BLOCK_COUNT);
        start += page.len();
    }
}

#[tokio::test]
async fn page_of_a_short_time_passes_the_segments_of_later_time() {
    let (_, log) = create_filled_log(1000).await;
    let sequences = (0..1000).into();
    assert!(log.limit_block_count(STREAMS[0], &sequences, &(0..u64::MAX), 600).len() < 500);
    assert!(log.limit_block_count(STREAMS[0], &sequences, &(0..SLICE_MS), 2100) == sequences);
}

#[tokio::test]
async fn subscribers_wake_only_when_the_saved_watermark_enters_another_slice() {
    let log = open_log(&MemoryDisk::new(0)).await;
    let changes = log.subscribe();
    log.append_batches(create_append(STREAMS[0], 0..1)).await.unwrap();
    for (batch_count, watermark_ms, is_changed) in [(1, SLICE_MS - 1, false), (2, SLICE_MS, true)] {
        log.extend_saved_prefix(
            STREAMS[1],
            &SavedPrefix {
                batch_count,
                watermark_ms,
                ..SavedPrefix::default()
            },
        );
        assert_eq!(changes.has_changed().unwrap(), is_changed);
    }
}

#[test]
fn validation_rejects_a_payload_that_differs_from_its_header() {
    let batch = (0..)
        .map(|sequence| create_batch(STREAMS[0], sequence))
        .find(|batch| batch.payload.len() > 1)
        .unwrap();
    validate_batch(&batch).unwrap();
    let reversed = batch.payload.iter().rev().copied().collect();
    for payload in [
        batch.payload.slice(1..),
        [&batch.payload[..], &[0]].concat().into(),
        reversed,
    ] {
        assert!(
            validate_batch(&Batch {
                payload,
                ..batch.clone()
            })
            .is_err()
        );
    }
}

#[tokio::test]
async fn first_batch_with_evidence_begins_the_current_segment_format() {
    let (disk, log) = create_filled_log(3).await;
    let count_segments = |version| {
        let files = list_files(&disk, "segment").into_iter();
        files
            .filter(|(path, _)| path.to_string_lossy().contains(version))
            .count()
    };
    assert_eq!([".v2.", ".v3."].map(count_segments), [1, 0]);
    let mut append = create_append(STREAMS[0], 3..4);
    append.batches[0].1.header.evidence.closures.push(Closure::Until);
    let batch = append.batches[0].clone();
    log.append_batches(append).await.unwrap();
    assert_eq!([".v2.", ".v3.", ".v4."].map(count_segments), [1, 1, 0]);
    let mut append = create_append(STREAMS[0], 4..5);
    (append.batches[0].1.header.evidence.assumptions).push(splitpath_record::StatedAssumption {
        stream: <_>::default(),
        export_time_ms: 1..=1,
        record_time_ms: 0..1,
        value: splitpath_record::Assumption::OutdatedMapping,
    });
    let newest_evidence = append.batches[0].1.header.evidence.clone();
    log.append_batches(append).await.unwrap();
    assert_eq!([".v2.", ".v3.", ".v4."].map(count_segments), [1, 1, 1]);
    for log in [log, open_log(&disk).await, open_log(&disk).await] {
        let listed = log.list_evidence(STREAMS[0], &(0..5).into()).await.unwrap();
        assert_eq!(
            listed,
            [(3, batch.1.header.evidence.clone()), (4, newest_evidence.clone())]
        );
        let batches = log.read_batches(STREAMS[0], (2..4).into(), u64::MAX).await.unwrap();
        assert_eq!(batches, [(2, create_batch(STREAMS[0], 2)), batch.clone()]);
    }
}
