//! The messages that a process missed before it began to read a session, and that another spool may still save.

use crate::message::ExportMessage;
use crate::sequence::{MessageSummary, SequenceTracker};
use serde::{Deserialize, Serialize};
use splitpath_record::{DatedQuality, UntilV4};

/// Orders the messages of a session. The time guards against numbers that wrap or restart.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MessageNumber {
    pub sequence: u32,
    pub export_ms: u64,
}

impl MessageNumber {
    pub fn from_message(message: &ExportMessage) -> Self {
        Self {
            sequence: message.sequence,
            export_ms: message.time.unix_ms,
        }
    }

    pub fn after_message(sequence: &SequenceTracker, previous: MessageSummary) -> Self {
        Self {
            sequence: previous
                .sequence
                .wrapping_add(sequence.contains_number(previous.sequence).into()),
            export_ms: previous.time.unix_ms,
        }
    }

    pub fn is_up_to(self, later: Self) -> bool {
        later.sequence.wrapping_sub(self.sequence).cast_signed() >= 0 && self.export_ms <= later.export_ms
    }
}

/// The point at which a session was first read, or read again after a restart or a takeover.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Resumption {
    /// Another spool may still save the messages from this one to the one before `first_read`.
    pub first_missed: Option<MessageNumber>,
    pub first_read: MessageNumber,
    pub received_ms: u64,
    mark: UntilV4<Option<DatedQuality>>,
    is_being_saved: UntilV4<bool>,
    #[serde(with = "splitpath_record::since_v4")]
    listening_marks: UntilV4<Vec<DatedQuality>>,
}

impl Resumption {
    pub fn new(first_missed: Option<MessageNumber>, first_read: MessageNumber, received_ms: u64) -> Self {
        Self {
            first_missed,
            first_read,
            received_ms,
            mark: <_>::default(),
            is_being_saved: <_>::default(),
            listening_marks: <_>::default(),
        }
    }

    pub fn has_missed(&self, number: MessageNumber) -> bool {
        self.first_missed.is_some_and(|first| first.is_up_to(number))
            && number.is_up_to(self.first_read)
            && number.sequence != self.first_read.sequence
    }
}
