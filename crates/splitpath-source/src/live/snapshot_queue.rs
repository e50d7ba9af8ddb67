//! Writes a cursor's snapshots, and keeps them in memory while the disk is full.

use super::intake::Intake;
use super::spool_directory::{SpoolSegmentId, is_disk_full};
use std::collections::VecDeque;
use std::io;

const RETRY_INTERVAL_MS: u64 = 2000;

/// The snapshots of one segment that are not written yet. Until they are, the earlier segments cannot be deleted.
#[derive(Default)]
pub(super) struct SnapshotQueue {
    segment: SpoolSegmentId,
    /// Each with its link. A later one can depend on an earlier one.
    snapshots: VecDeque<(Option<String>, Vec<u8>)>,
    retry_ms: u64,
}

impl SnapshotQueue {
    /// Replaces the snapshots of an earlier segment.
    pub fn push_snapshot(&mut self, segment: SpoolSegmentId, link: Option<&str>, content: Vec<u8>) {
        if std::mem::replace(&mut self.segment, segment) != segment {
            self.snapshots.clear();
            self.retry_ms = 0;
        }
        self.snapshots.push_back((link.map(str::to_owned), content));
    }

    pub fn write_snapshots(&mut self, intake: &Intake) -> io::Result<()> {
        while let Some((link, content)) = self.snapshots.front_mut()
            && intake.clock.get_monotonic_ms() >= self.retry_ms
        {
            match intake.directory.write_snapshot(self.segment, link.as_deref(), content) {
                Ok(()) => _ = self.snapshots.pop_front(),
                Err(error) if is_disk_full(&error) => {
                    tracing::warn!(
                        "cannot write a snapshot to the spool {}: {error}",
                        intake.directory.path.display()
                    );
                    self.retry_ms = intake.clock.get_monotonic_ms() + RETRY_INTERVAL_MS;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
