//! Spaces the batches of a tap with many quiet links, whose positions would otherwise be most of the log.

use splitpath_record::SourceProgress;
use std::time::Duration;

/// Half of the time after which a standby replaces a tap that saves nothing.
pub(crate) const MAX_BATCH_SPACING: Duration = Duration::from_secs(10);
/// What the positions of all links of a tap may take without any input.
const POSITION_BYTES_PER_SECOND: f64 = (32 << 10) as f64;
/// They may also take this fraction of the tap's input.
const INPUT_DIVISOR: u64 = 8;
/// About the size of a record in a batch.
const RECORD_BYTES: u64 = 16;
/// The log has each position twice, and the ranges and assumptions of its sessions take about as much again.
const OVERHEAD_FACTOR: u64 = 4;

/// Returns whether a batch with `progress`, which has been filled for `elapsed`, has too little input for its position.
pub(crate) fn needs_more_input(progress: &SourceProgress, elapsed: Duration) -> bool {
    let position_bytes = progress.position.len() as u64;
    let total_bytes = position_bytes * progress.spool_link_count;
    progress.spool_link_count > 1
        && elapsed < MAX_BATCH_SPACING
        && progress.record_count * RECORD_BYTES < OVERHEAD_FACTOR * position_bytes
        && progress.spool_bytes / INPUT_DIVISOR < total_bytes
        && elapsed.as_secs_f64() * POSITION_BYTES_PER_SECOND < total_bytes as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_quiet_links_of_a_large_quiet_tap_wait() {
        let waits = |spool_link_count, record_count, spool_bytes, elapsed_ms| {
            let progress = SourceProgress {
                position: vec![0; 1000].into(),
                spool_link_count,
                record_count,
                spool_bytes,
                ..SourceProgress::default()
            };
            needs_more_input(&progress, Duration::from_millis(elapsed_ms))
        };
        assert!(waits(100, 10, 50_000, 750));
        assert!(!waits(100, 10, 50_000, 3100));
        assert!(!waits(100, 250, 50_000, 750));
        assert!(!waits(100, 10, 1_000_000, 750));
        assert!(!waits(24, 10, 50_000, 750));
        assert!(!waits(1, 0, 0, 0));
        assert!(waits(1000, 0, 0, 9900) && !waits(1000, 0, 0, 10_000));
    }
}
