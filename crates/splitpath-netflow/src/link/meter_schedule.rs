//! States which meter of an interface pair is counted at each event time.

use crate::MeteringPoint;
use serde::{Deserialize, Serialize};
use splitpath_record::SequenceSet;
use std::ops::Range;

const MAX_RANGE_COUNT: usize = 16;

/// Before schema version 4, its encoding is that of a `MeteringPoint`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct MeterSchedule {
    pub latest_point: MeteringPoint,
    /// The record ends for which the other point is counted.
    #[serde(with = "splitpath_record::since_v4")]
    other_ms: SequenceSet,
    /// The records are copies of those of the pair's other class, whose schedule applies. See `class_merge`.
    #[serde(with = "splitpath_record::since_v4")]
    pub is_merged: bool,
    /// Covers the records that the other class had counted before it was merged into this one.
    #[serde(with = "splitpath_record::since_v4")]
    pub premerge_ms: Range<u64>,
}

impl From<MeteringPoint> for MeterSchedule {
    fn from(latest_point: MeteringPoint) -> Self {
        Self {
            latest_point,
            other_ms: SequenceSet::default(),
            is_merged: false,
            premerge_ms: 0..0,
        }
    }
}

impl MeterSchedule {
    #[inline(always)]
    pub fn is_counted(&self, point: MeteringPoint, end_ms: u64) -> bool {
        (point == self.latest_point) != self.other_ms.contains(end_ms)
    }

    /// Returns whether `latest_point` of this class is counted at all times.
    #[inline(always)]
    pub fn is_constant(&self) -> bool {
        self.other_ms.is_empty() && !self.is_merged
    }

    /// Returns the times at which the counted meter changes.
    #[inline(always)]
    pub fn iter_changes(&self) -> impl Iterator<Item = u64> {
        let bounds_ms = self.other_ms.ranges().iter().flat_map(|range| [range.start, range.end]);
        bounds_ms.filter(|&time_ms| time_ms > 0)
    }

    /// Makes `point` the counted one in `time_ms`. Returns the times whose choice is forgotten to bound the size.
    pub fn assign_range(&mut self, time_ms: Range<u64>, point: MeteringPoint) -> SequenceSet {
        if point == self.latest_point {
            self.other_ms = self.other_ms.difference(&time_ms.into());
        } else if time_ms.end == u64::MAX {
            self.other_ms = SequenceSet::from(0..time_ms.start).difference(&self.other_ms);
            self.latest_point = point;
        } else {
            self.other_ms.insert_range(time_ms);
        }
        let excess = self.other_ms.ranges().iter().nth_back(MAX_RANGE_COUNT);
        self.other_ms.take_before(excess.map_or(0, |range| range.end))
    }
}
