//! The keys that totals are kept by, and their canonical serialized form.

use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, align_down};
use splitpath_record::{Direction, TapId};

/// A 5-minute interval, as its index since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Interval(u32);

impl Interval {
    /// The interval that contains `time_ms`.
    pub fn from_time_ms(time_ms: u64) -> Self {
        Self((time_ms / INTERVAL_MS) as u32)
    }

    pub fn start_ms(self) -> u64 {
        u64::from(self.0) * INTERVAL_MS
    }

    pub(crate) fn get_index_in_hour(self) -> usize {
        (self.start_ms() % HOUR_MS / INTERVAL_MS) as usize
    }

    pub fn hour_start_ms(self) -> u64 {
        align_down(self.start_ms(), HOUR_MS)
    }
}

/// A report row (`label`) and its drill-down (`application`).
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClassName {
    pub label: String,
    pub application: String,
}

/// Index of a [`ClassName`]. It is valid only for the [`Totals`](crate::Totals) that returned it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClassId(u32);

impl ClassId {
    pub(crate) fn from_index(index: usize) -> Self {
        Self(index as u32)
    }

    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

/// What the join did with a flow. `Split` is a subset of `Matched`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FlowOutcome {
    /// The head has both sides.
    Matched,
    /// The head has both sides, and different taps saw them.
    Split,
    /// The head has one side only.
    OneSided,
    /// A tap bypassed inspection.
    Bypassed,
    /// An overloaded owner skipped classification.
    Shed,
}

/// Key of one traffic cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CellKey {
    pub interval: Interval,
    pub tap: TapId,
    pub direction: Direction,
    pub class: ClassId,
}

/// Key of one outcome cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OutcomeKey {
    pub interval: Interval,
    pub tap: TapId,
    pub outcome: FlowOutcome,
}
