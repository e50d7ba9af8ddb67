//! The link and orientation under which saved records count.

use crate::{Direction, TapId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attribution {
    pub tap: TapId,
    /// `in` counts as `out`, and `out` as `in`.
    pub is_reversed: bool,
}

impl From<TapId> for Attribution {
    /// Returns the attribution of the records that `tap` has saved, and that were never moved.
    fn from(tap: TapId) -> Self {
        Self {
            tap,
            is_reversed: false,
        }
    }
}

impl Attribution {
    /// Returns the direction under which a record that was saved with `direction` counts.
    pub fn convert_direction(self, direction: Direction) -> Direction {
        match direction {
            Direction::In if self.is_reversed => Direction::Out,
            Direction::Out if self.is_reversed => Direction::In,
            _ => direction,
        }
    }
}
