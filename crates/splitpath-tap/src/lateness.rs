//! Tells the control state how late a live stream's records are, and where any stream has marks, before they are saved.
//!
//! If those batches are lost with their nodes, nothing else shows which intervals to mark.

use crate::retry::retry_operation;
use crate::window::PendingBatch;
use splitpath_control::{ControlClient, ControlError};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{BatchHeader, SavedPrefix, SequenceSet, Source, StreamId, StreamTotals};
use splitpath_state::Command;
use splitpath_state::announced_marks::MarkAnnouncement;
use splitpath_state::restores::ForgottenBatches;
use splitpath_state::streams::{LateAnnouncement, StreamKind, StreamsCommand};
use std::convert::Infallible;
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

/// Saving must go on without a leader. The announcement is then repeated in the background.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for marks, which can recur. It keeps the pause of saving under 500 ms.
const MARK_TIMEOUT: Duration = Duration::from_millis(300);
/// Piped text has no sequence numbers that would show the loss of an unannounced batch, and its spool or writer can wait.
const NO_TIMEOUT: Duration = Duration::MAX;

/// What the control state has not confirmed yet.
#[derive(Clone, Default, PartialEq)]
struct Announcements {
    late: Option<LateAnnouncement>,
    marks: Option<MarkAnnouncement>,
}

/// Returns the earliest time of the late records from `header` on, if they are later than those of `previous`.
pub(crate) fn find_risen_lateness(previous: &StreamTotals, header: &BatchHeader) -> Option<u64> {
    let has_risen =
        header.totals.max_lateness_ms.div_ceil(INTERVAL_MS) > previous.max_lateness_ms.div_ceil(INTERVAL_MS);
    let from_ms = header.totals.find_late_from_ms().filter(|_| has_risen)?;
    // `from_ms` is relative to the latest record, which can follow the late ones of this batch.
    Some(
        header
            .blocks
            .iter()
            .map(|block| block.slice_start_ms)
            .fold(from_ms, u64::min),
    )
}

/// Extends the marks of each restore to the late records that `source` has saved after its backup.
pub(crate) async fn report_lost_late_records(
    client: &ControlClient,
    stream: StreamId,
    restores: Vec<(u32, ForgottenBatches)>,
    source: &mut dyn Source,
) -> anyhow::Result<()> {
    for (restore_number, batches) in restores {
        match source.find_lost_late_ms(&batches.numbers) {
            Ok(Some(from_ms)) if from_ms < batches.marked_from_ms => {
                let command = StreamsCommand::ExtendRestoreMarks {
                    stream,
                    restore_number,
                    from_ms,
                };
                let propose_command = || client.propose(Command::Streams(command.clone()));
                retry_operation("mark the late records that a restore has lost", None, propose_command).await?;
            }
            Ok(_) => {}
            Err(error) => tracing::warn!("cannot list the late records that a restore may have lost: {error:#}"),
        }
    }
    Ok(())
}

/// Decides which batches need an announcement.
#[derive(Default)]
struct AnnouncementTracker {
    is_live: bool,
    has_pipe: bool,
    prefix: SavedPrefix,
    marked_ms: SequenceSet,
}

impl AnnouncementTracker {
    /// Adds to `pending` what the next batch needs. Returns how long it waits for that, if at all.
    fn add_batch(&mut self, header: &BatchHeader, pending: &mut Announcements) -> Option<Duration> {
        let sequence = self.prefix.batch_count;
        let previous = std::mem::replace(&mut self.prefix, SavedPrefix::from_last_batch(sequence, header));
        let batch_count = self.prefix.batch_count;
        let mut wait_duration = None;
        let marks = (header.quality.iter()).filter(|dated| dated.quality.has_loss() && !dated.quality.is_retraction());
        let time_ms = SequenceSet::from_iter(marks.map(|dated| dated.time_ms.clone())).align_ranges(INTERVAL_MS);
        if !time_ms.is_subset(&self.marked_ms) {
            // The seal of a lost end marks the time from the watermark on without an announcement.
            let is_required = self.has_pipe && time_ms.get_bounds().start < previous.watermark_ms;
            self.marked_ms = time_ms.clone();
            let announcement = MarkAnnouncement {
                sequences: sequence..batch_count,
                time_ms,
            };
            pending
                .marks
                .get_or_insert(announcement.clone())
                .merge_later(&announcement);
            wait_duration = Some(if is_required { NO_TIMEOUT } else { MARK_TIMEOUT });
        }
        let Some(from_ms) = find_risen_lateness(&previous.totals, header).filter(|_| self.is_live) else {
            return wait_duration;
        };
        pending.late = Some(LateAnnouncement {
            batch_count,
            from_ms: pending.late.map_or(from_ms, |earlier| earlier.from_ms.min(from_ms)),
        });
        let is_required = self.has_pipe && from_ms < previous.watermark_ms || wait_duration == Some(NO_TIMEOUT);
        Some(if is_required { NO_TIMEOUT } else { ANNOUNCEMENT_TIMEOUT })
    }
}

/// Forwards the batches that follow `prefix`. A batch waits for its announcements, unless earlier ones are overdue.
pub(crate) async fn announce_late_batches(
    client: &ControlClient,
    stream: StreamId,
    kind: StreamKind,
    has_pipe: bool,
    prefix: SavedPrefix,
    mut input: mpsc::Receiver<PendingBatch>,
    output: mpsc::Sender<PendingBatch>,
) {
    let mut tracker = AnnouncementTracker {
        is_live: kind == StreamKind::Live,
        has_pipe,
        prefix,
        ..AnnouncementTracker::default()
    };
    let (announcements, mut confirmations) = watch::channel(Announcements::default());
    let is_confirmed = |pending: &Announcements| *pending == Announcements::default();
    let forward_batches = async {
        while let Ok(permit) = output.reserve().await
            && let Some(next) = input.recv().await
        {
            let is_overdue = !is_confirmed(&announcements.borrow());
            let mut wait_duration = None;
            announcements.send_if_modified(|pending| {
                wait_duration = tracker.add_batch(&next.batch.header, pending);
                wait_duration.is_some()
            });
            if let Some(duration) = wait_duration.filter(|&duration| duration == NO_TIMEOUT || !is_overdue) {
                _ = timeout(duration, confirmations.wait_for(is_confirmed)).await;
            }
            permit.send(next);
        }
        _ = timeout(ANNOUNCEMENT_TIMEOUT, confirmations.wait_for(is_confirmed)).await;
    };
    tokio::select! {
        biased;
        () = forward_batches => {}
        never = commit_announcements(client, stream, &announcements) => match never {},
    }
}

async fn commit_announcements(
    client: &ControlClient,
    stream: StreamId,
    announcements: &watch::Sender<Announcements>,
) -> Infallible {
    let mut changes = announcements.subscribe();
    loop {
        _ = changes.wait_for(|pending| *pending != Announcements::default()).await;
        let sent = changes.borrow().clone();
        let late = (sent.late).map(|announcement| StreamsCommand::AnnounceLateRecords { stream, announcement });
        let marks = (sent.marks.clone()).map(|announcement| StreamsCommand::AnnounceMarks { stream, announcement });
        let propose_commands = async {
            for command in late.into_iter().chain(marks) {
                client.propose(Command::Streams(command)).await?;
            }
            Ok(())
        };
        if !matches!(propose_commands.await, Err(ControlError::Unavailable(_))) && *changes.borrow() == sent {
            announcements.send_replace(Announcements::default());
        }
    }
}
