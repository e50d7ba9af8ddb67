//! Converts taps and streams. Source positions stay as they are: each source decodes its own older formats.

use super::collections::{convert_items, convert_values};
use crate::legacy::streams::{StreamStatusV1, StreamV1, StreamsStateV1, TapChangeKindV1, TapChangeV1, TapV1};
use crate::streams::{Stream, StreamKind, StreamStatus, StreamsState, Tap};
use crate::tap_changes::{TapChange, TapChangeKind};

impl From<StreamsStateV1> for StreamsState {
    fn from(old: StreamsStateV1) -> Self {
        Self {
            taps: convert_values(old.taps),
            streams: convert_values(old.streams),
            open_delay_ms: 0,
        }
    }
}

impl From<TapV1> for Tap {
    fn from(
        TapV1 {
            name,
            next_epoch,
            last_seal,
            changes,
        }: TapV1,
    ) -> Self {
        Self {
            name,
            next_epoch,
            last_seal: last_seal.into(),
            changes: convert_items(changes),
            ..Self::default()
        }
    }
}

impl From<TapChangeV1> for TapChange {
    fn from(old: TapChangeV1) -> Self {
        let kind = match old.kind {
            TapChangeKindV1::Added => TapChangeKind::Added,
            TapChangeKindV1::Retired => TapChangeKind::Retired,
            TapChangeKindV1::Restored => TapChangeKind::Restored,
        };
        Self {
            kind,
            time_ms: old.time_ms,
        }
    }
}

impl From<StreamV1> for Stream {
    fn from(
        StreamV1 {
            status,
            writer_id,
            eligible,
            eligible_version,
            saved_prefix,
        }: StreamV1,
    ) -> Self {
        let status = match status {
            StreamStatusV1::Open => StreamStatus::Open,
            StreamStatusV1::Fenced => StreamStatus::Fenced,
            StreamStatusV1::Sealed => StreamStatus::Sealed,
        };
        // Its writer has stopped, so the next run of any kind must seal it.
        Self {
            kind: StreamKind::Finite,
            status,
            writer_id,
            eligible,
            zones: Default::default(),
            eligible_version,
            is_paused: false,
            late_announcement: None,
            pipe_spool: None,
            announced_marks: Default::default(),
            saved_prefix: saved_prefix.into(),
        }
    }
}
