//! What the fuzz targets and the seed writer share.

// The log's frame codec is private to its crate, and the targets use only part of it.
#[allow(dead_code)]
#[path = "../../crates/splitpath-log/src/frame.rs"]
mod log_frame;

use splitpath_classify::RuleSet;
use splitpath_join::{Joiner, SlicePolicy};
use splitpath_record::time::{HOUR_MS, MAX_TIME_MS, MIN_TIME_MS};
use splitpath_record::{JoinSettings, MAX_RECORD_DURATION_MS, MAX_SERVER_NAME_BYTES, PartitionSet, Record};
use std::sync::{Arc, LazyLock};

pub const HASH_SEED: u64 = 1;
/// The start of the slice that the seeds have reached.
pub const SEED_TIME_MS: u64 = 1_799_402_520_000;

pub static POLICY: LazyLock<SlicePolicy> = LazyLock::new(|| {
    let rules = "[[rule]]\nlabel = 'video'\nserver_name = ['example']\nmin_download_percent = 90";
    SlicePolicy {
        rules: Arc::new(RuleSet::parse(rules).unwrap()),
        is_shed: false,
        dimensions_from_ms: u64::MAX,
    }
});

pub fn create_joiner(time_ms: u64) -> Joiner {
    Joiner::new(JoinSettings::default(), HASH_SEED, PartitionSet::all(), time_ms).with_digest_secret(Some([1; _]))
}

/// Uses everything that `joiner` has accepted: writes it to a checkpoint, joins it, and expires it.
pub fn drain_joiner(mut joiner: Joiner) {
    joiner.start_checkpoint().for_each(drop);
    joiner.advance_to(joiner.time_ms() + 2 * HOUR_MS, &POLICY).unwrap();
    joiner.take_totals().encode();
}

/// Panics unless `record` meets the preconditions of the batch builder.
pub fn assert_valid_record(record: &Record) {
    assert!(MIN_TIME_MS <= record.start_ms && record.start_ms <= record.end_ms && record.end_ms < MAX_TIME_MS);
    assert!(record.end_ms - record.start_ms <= MAX_RECORD_DURATION_MS);
    assert!(record.server_name.len() <= MAX_SERVER_NAME_BYTES);
}

/// Scans a segment of one frame with `entry` under a valid checksum, followed by `entry` as arbitrary bytes.
pub fn scan_log_segment(entry: &[u8]) {
    let length = entry.len() as u32;
    let checksum = crc32fast::hash(entry);
    let segment = [
        &0u64.to_le_bytes()[..],
        &length.to_le_bytes(),
        &checksum.to_le_bytes(),
        entry,
        entry,
    ]
    .concat();
    log_frame::scan_frames(0, |content| log_frame::decode_checked(content), &segment)
        .for_each(|(_, bounds)| assert!(bounds.end <= segment.len() as u64));
}
