//! The total size of the state, and the commands that are refused because of it.

use super::credentials::CredentialsCommand;
use super::processing::ProcessingCommand;
use super::streams::{StreamKind, StreamStatus, StreamsCommand};
use super::tap_changes::TapChangeKind;
use super::{ClusterState, Command, Rejection};
use serde::Serialize;
use splitpath_limits::get_limits;
use splitpath_record::TapId;

/// A sealed stream takes up to half of this, with its positions in all checkpoints.
const BUDGET_BYTES_PER_SEALED_STREAM: usize = 1024;
const FIRST_OPEN_DELAY_MS: u64 = 10_000;
/// The delay passes 45 days, and so stops the growth, before the sealed streams are 2.2 times their limit.
const DOUBLINGS_PER_LIMIT: usize = 16;

fn measure_encoding(value: &impl Serialize) -> usize {
    postcard::serialized_size(value).expect("control types are serializable")
}

impl Command {
    /// Whether the command adds to the state, and saving, publishing and revoking work without it.
    fn is_optional(&self) -> bool {
        match self {
            Self::Streams(StreamsCommand::ChangeTap { change, .. }) => change.kind != TapChangeKind::Retired,
            Self::Request(request) => matches!(request.decode_command(), Ok(Some(command)) if command.is_optional()),
            Self::SetLinks(_)
            | Self::ChangeLinks(_)
            | Self::WriteBilling(_)
            | Self::Credentials(CredentialsCommand::AddToken { .. })
            | Self::Processing(
                ProcessingCommand::ChangeRules(_) | ProcessingCommand::Withdraw(_) | ProcessingCommand::Move(_),
            ) => true,
            _ => false,
        }
    }
}

impl ClusterState {
    pub fn measure_size_bytes(&self) -> usize {
        measure_encoding(self)
    }

    /// Fails if `command` is optional, and could make the state exceed its budget.
    ///
    /// The leader checks this before it proposes, so the budget is no part of a command's replicated effect.
    pub fn check_budget(&self, command: &Command) -> Result<(), Rejection> {
        if !command.is_optional() {
            return Ok(());
        }
        let state_bytes = self.measure_size_bytes();
        let command_bytes = measure_encoding(command);
        let max_bytes = get_limits().max_state_bytes;
        if state_bytes + command_bytes <= max_bytes {
            return Ok(());
        }
        Err(Rejection::Invalid(format!(
            "the control state has {state_bytes} bytes, so a change of {command_bytes} bytes exceeds its budget of {max_bytes}; {}",
            self.describe_largest_part()
        )))
    }

    /// Returns an alarm if the state has used three quarters of its budget.
    pub fn find_size_alarm(&self) -> Option<String> {
        let state_bytes = self.measure_size_bytes();
        let max_bytes = get_limits().max_state_bytes;
        if state_bytes > max_bytes / 4 * 3 {
            return Some(format!(
                "the control state has {state_bytes} bytes of a budget of {max_bytes}, beyond which settings cannot \
                 change; {}",
                self.describe_largest_part()
            ));
        }
        (self.count_sealed_streams() > get_max_sealed_count() / 4 * 3).then(|| {
            let effect = match self.object_store.retention_ms {
                Some(_) => "their starts are delayed",
                None => "retention shortens",
            };
            format!(
                "taps were interrupted {} times within retention, and {effect} at {}; find the taps that keep restarting",
                self.count_sealed_streams(),
                get_max_sealed_count()
            )
        })
    }

    /// Returns how long a process waits before it opens the next stream of `tap`. This bounds the sealed streams of a
    /// cluster with an object store, whose floor does not advance for them.
    ///
    /// A tap with fewer than its share of them, or whose last run has lasted for the delay, does not wait.
    pub fn compute_open_delay_ms(&self, tap: TapId) -> u64 {
        let max_count = get_max_sealed_count();
        if self.object_store.retention_ms.is_none()
            || !self.has_excess_streams()
            || self.streams.list_streams(tap).count() <= max_count / self.streams.taps.len()
            || self.streams.find_paused_stream(tap).is_some()
        {
            return 0;
        }
        let doubling_count = (self.count_sealed_streams() - max_count) * DOUBLINGS_PER_LIMIT / max_count;
        let delay_ms = FIRST_OPEN_DELAY_MS << doubling_count.min(u32::BITS as usize);
        let mut watermarks_ms = (self.streams.list_streams(tap).rev())
            .filter(|(_, stream)| stream.kind != StreamKind::Supplement)
            .map(|(_, stream)| stream.saved_prefix.watermark_ms);
        let [last_ms, previous_ms] = [(); 2].map(|()| watermarks_ms.next().unwrap_or(0));
        delay_ms.saturating_sub(last_ms.saturating_sub(previous_ms))
    }

    /// Whether the sealed streams exceed their part of the budget.
    pub fn has_excess_streams(&self) -> bool {
        self.streams.streams.len() > get_max_sealed_count() && self.count_sealed_streams() > get_max_sealed_count()
    }

    fn count_sealed_streams(&self) -> usize {
        self.streams
            .streams
            .values()
            .filter(|stream| stream.status == StreamStatus::Sealed)
            .count()
    }

    fn describe_largest_part(&self) -> String {
        let parts = [
            (
                measure_encoding(&self.documents),
                "changes that wait for two nodes to archive them",
            ),
            (measure_encoding(&self.streams), "taps and their source positions"),
            (measure_encoding(&self.processing), "the plan and the checkpoints"),
            (measure_encoding(&self.credentials), "tokens and revoked credentials"),
            (measure_encoding(&self.membership), "nodes"),
        ];
        let (size_bytes, description) = parts.into_iter().max().expect("`parts` is not empty");
        format!("{size_bytes} bytes are {description}")
    }
}

fn get_max_sealed_count() -> usize {
    get_limits().max_state_bytes / BUDGET_BYTES_PER_SEALED_STREAM
}
