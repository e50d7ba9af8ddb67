//! Corrupt, truncated and missing files.

use crate::fixture::*;
use splitpath_log::Log;
use splitpath_runtime::memory::DiskFaults;
use splitpath_runtime::{Disk, OpenMode};

const BATCH_COUNT: u64 = 30;

/// Reads all batches, which detects any damage to them, and returns how many are no longer held.
async fn count_lost_batches(log: &Log) -> u64 {
    for stream in STREAMS {
        let held = get_held(log, stream);
        let result = log.read_batches(stream, held.clone(), u64::MAX).await;
        assert_eq!(result.is_ok(), get_held(log, stream) == held);
    }
    STREAMS
        .into_iter()
        .map(|stream| BATCH_COUNT - get_held(log, stream).len())
        .sum()
}

#[tokio::test]
async fn corrupt_segment_byte_loses_at_most_one_batch_which_can_be_stored_again() {
    let (original_disk, _) = create_filled_log(BATCH_COUNT).await;
    let mut total_lost_count = 0;
    for (path, length) in list_files(&original_disk, "segment") {
        for offset in (0..length).step_by(131) {
            let disk = original_disk.take_snapshot();
            disk.corrupt_byte(&path, offset);
            let log = open_log(&disk).await;
            let lost_count = count_lost_batches(&log).await;
            assert!(lost_count <= 1, "byte {offset} of {path:?} lost {lost_count} batches");
            total_lost_count += lost_count;
            for stream in STREAMS {
                log.append_batches(create_append(stream, 0..BATCH_COUNT)).await.unwrap();
            }
            let log = open_log(&disk.take_power_loss_snapshot()).await;
            assert_eq!(count_lost_batches(&log).await, 0);
            check_content(&log, 0..u64::MAX).await;
        }
    }
    assert!(total_lost_count > 0);
}

#[tokio::test]
async fn corrupt_index_byte_loses_nothing() {
    let (original_disk, _) = create_filled_log(BATCH_COUNT).await;
    let (path, length) = list_files(&original_disk, "index").remove(0);
    for offset in 0..length {
        let disk = original_disk.take_snapshot();
        disk.corrupt_byte(&path, offset);
        let log = open_log(&disk).await;
        check_content(&log, 0..u64::MAX).await;
        assert_eq!(count_lost_batches(&log).await, 0);
    }
}

#[tokio::test]
async fn only_a_loss_beyond_the_saved_prefix_damages_the_tail() {
    let (disk, log) = create_filled_log(BATCH_COUNT).await;
    let segments = list_files(&disk, "segment");
    disk.remove_file(&segments[0].0).unwrap();
    assert!(count_lost_batches(&log).await > 0);
    assert!(!log.is_tail_damaged(STREAMS[1]));

    disk.open_file(&segments.last().unwrap().0, OpenMode::Existing)
        .unwrap()
        .set_length(1)
        .unwrap();
    count_lost_batches(&log).await;
    assert!(log.is_tail_damaged(STREAMS[1]));
    check_content(&log, 0..u64::MAX).await;
}

#[tokio::test]
async fn transient_read_errors_cause_no_permanent_loss() {
    let (disk, log) = create_filled_log(BATCH_COUNT).await;
    disk.set_faults(DiskFaults {
        read_error_probability: 1.0,
        ..DiskFaults::default()
    });
    assert!(count_lost_batches(&log).await > 0);
    assert_eq!(count_lost_batches(&open_log(&disk.take_snapshot()).await).await, 0);
    disk.set_faults(DiskFaults::default());
    assert!(log.rescan_unreadable_segments().await.unwrap());
    assert_eq!(count_lost_batches(&log).await, 0);
}

#[tokio::test]
async fn segment_of_another_format_version_is_refused() {
    let (disk, _) = create_filled_log(1).await;
    disk.open_file("/log/0000000009-00000000000000ab.v5.segment".as_ref(), OpenMode::Create)
        .unwrap();
    let error = Log::open(create_environment(disk), "/log".into(), OPTIONS)
        .await
        .err()
        .unwrap();
    assert!(
        format!("{error:#}").ends_with("v5.segment is not a segment of format v1 to v4"),
        "{error:#}"
    );
}
