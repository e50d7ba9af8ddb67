//! Sizes batches by the speed of the network and the disks (journal/save-cost.md).
//!
//! Each batch costs two syncs and many wake-ups, whatever its size, so larger ones save CPU. Their price is the time to
//! transfer and write them, which adds to the save latency.

use std::time::Duration;

/// A sixth of the target for the save latency.
const TARGET_TRANSFER_DURATION: Duration = Duration::from_millis(8);
/// Keeps batches small on a disk that writes less than about 200 MB/s.
const TARGET_WRITE_DURATION: Duration = Duration::from_millis(16);
/// 4 saves another 2.5% of all CPU time, but adds about 2 ms to each save.
pub(crate) const MAX_BATCH_SCALE: u32 = 2;

/// Returns the next multiple of the batch interval and record limit, from the durations of a batch of `scale`.
pub(crate) fn adapt_batch_scale(scale: u32, max_scale: u32, transfer: Duration, write: Duration) -> u32 {
    let meets_targets = |next_scale| {
        transfer * next_scale <= TARGET_TRANSFER_DURATION * scale && write * next_scale <= TARGET_WRITE_DURATION * scale
    };
    let next_scale = if !meets_targets(scale) {
        scale - 1
    } else if meets_targets(scale + 1) {
        scale + 1
    } else {
        scale
    };
    next_scale.clamp(1, max_scale)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scale_converges_to_the_largest_within_the_target() {
        for (interval_transfer_us, expected_scale) in [(0, 4), (2000, 4), (2100, 3), (4000, 2), (7000, 1), (90_000, 1)]
        {
            for mut scale in 1..=4 {
                for batch_count in 1..10 {
                    let transfer_duration = Duration::from_micros(interval_transfer_us) * scale;
                    scale = adapt_batch_scale(scale, 4, transfer_duration, Duration::ZERO);
                    assert!(
                        batch_count < 3 || scale == expected_scale,
                        "{interval_transfer_us}: {scale}"
                    );
                }
            }
        }
        assert_eq!(adapt_batch_scale(2, 2, Duration::ZERO, Duration::ZERO), 2);
        assert_eq!(adapt_batch_scale(4, 4, Duration::ZERO, Duration::from_millis(17)), 3);
    }
}
