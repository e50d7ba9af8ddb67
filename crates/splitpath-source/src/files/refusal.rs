//! Why a file is not sent.

use splitpath_record::SequenceSet;
use splitpath_record::time::{INTERVAL_MS, align_down, format_time};

/// A message names at most this many commands.
const MAX_COMMAND_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub(super) enum RefusalCause {
    #[error("it is a version of a file that was already sent, and saved records of that file have changed")]
    ChangedRecords,
    #[error("it was already sent with other options, which gave other records")]
    OtherOptions,
    #[error("a row that was already saved as the end of a truncated file has been extended since")]
    ExtendedRow,
    #[error("it has further copies of records that are already saved")]
    FurtherCopies,
    #[error("input of its time was already saved and has left retention, so the ledger cannot identify its records")]
    UnidentifiedRecords,
    #[error("it has records that differ from saved ones only by the rounding of their times")]
    RoundedTimes,
    #[error("it has records that differ from saved ones only by their start")]
    OtherStart,
    #[error("it has records that differ from saved ones by their packet count")]
    OtherPackets,
    #[error("it has records that differ from saved ones by their evidence")]
    OtherEvidence,
    #[error("it has records that equal a part of a saved record, which may be a longer one")]
    PartOfLongerRecord,
    #[error(
        "it has partly withdrawn records that repeat the start of their flow, so the file before it tells their own start. \
         First send that file again"
    )]
    UnknownStart,
    #[error(
        "it has running totals of flows whose bytes of the same time were already sent. If earlier files have those, \
         first send them again, oldest first"
    )]
    RunningTotals,
    #[error(
        "it has records without a sampling rate, although their exporter has announced one to the live tap or in a later file. \
         First send the files since the last announcement, or give --sampling-interval"
    )]
    UnknownSampling,
    #[error("it has ingress and egress copies of the same packets, and the live tap has saved the other ones")]
    OtherMeter,
    #[error(
        "it has records of a withdrawn time, and was written in sent/ or refused/ before the upgrade. If it is an archive, move it \
         out of the watched directory. If its writer had only paused, move it back to be sent"
    )]
    PossibleArchive,
}

/// The first cause that was found, and the intervals of all saved records that conflict with the input.
#[derive(Debug, Default)]
pub(super) struct Conflicts {
    pub cause: Option<RefusalCause>,
    pub intervals_ms: SequenceSet,
    /// Some cause is another one than `UnidentifiedRecords`.
    pub has_known_conflict: bool,
}

impl Conflicts {
    fn add_cause(&mut self, cause: RefusalCause) {
        self.cause.get_or_insert(cause);
        self.has_known_conflict |= cause != RefusalCause::UnidentifiedRecords;
    }

    pub fn add_times(&mut self, cause: RefusalCause, time_ms: &SequenceSet) {
        if !time_ms.is_empty() {
            self.add_cause(cause);
            self.intervals_ms = self.intervals_ms.union(&time_ms.align_ranges(INTERVAL_MS));
        }
    }

    pub fn add_conflicts(&mut self, other: &Self) {
        if let Some(cause) = other.cause {
            self.add_times(cause, &other.intervals_ms);
            self.has_known_conflict |= other.has_known_conflict;
        }
    }

    pub fn add_time(&mut self, cause: RefusalCause, time_ms: u64) {
        let start_ms = align_down(time_ms, INTERVAL_MS);
        self.add_cause(cause);
        self.intervals_ms.insert_range(start_ms..start_ms + INTERVAL_MS);
    }

    /// Returns `None` if there is no conflict.
    pub fn format_refusal(&self, tap_name: &str) -> Option<String> {
        if let Some(cause @ (RefusalCause::UnknownSampling | RefusalCause::PossibleArchive)) = self.cause {
            return Some(format!("the file is refused, because {cause}"));
        }
        let intervals_ms = self.intervals_ms.limit_range_count(MAX_COMMAND_COUNT);
        let tap_name = splitpath_record::quote_argument(tap_name);
        let commands = intervals_ms.ranges().iter().map(|time_ms| {
            let [from, to] = [time_ms.start, time_ms.end].map(format_time);
            format!("`splitpath records withdraw --tap {tap_name} --from {from} --to {to} --reason TEXT`")
        });
        Some(format!(
            "the file is refused, because {}. To replace what is saved, run {}, then send all files of that time again. \
             To add its records although some may count twice, use --allow-duplicates",
            self.cause?,
            Vec::from_iter(commands).join(" and ")
        ))
    }
}
