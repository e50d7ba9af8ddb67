//! Exact, signed traffic counters.

use std::iter::Sum;
use std::ops::{AddAssign, Neg, Sub};

use serde::{Deserialize, Serialize};

/// Bytes, packets and flows, or a signed change of them.
///
/// A record holds less than 2^63 bytes, so 128 bits cannot overflow before 2^64 records are summed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Counters {
    pub bytes: i128,
    pub packets: i128,
    pub flows: i128,
}

impl Counters {
    pub fn is_zero(&self) -> bool {
        *self == Self::default()
    }

    /// Whether any of the three counters is below zero.
    pub fn is_negative(&self) -> bool {
        self.bytes < 0 || self.packets < 0 || self.flows < 0
    }
}

impl AddAssign for Counters {
    fn add_assign(&mut self, other: Self) {
        self.bytes += other.bytes;
        self.packets += other.packets;
        self.flows += other.flows;
    }
}

impl Neg for Counters {
    type Output = Self;

    fn neg(self) -> Self {
        Self {
            bytes: -self.bytes,
            packets: -self.packets,
            flows: -self.flows,
        }
    }
}

impl Sub for Counters {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            bytes: self.bytes - other.bytes,
            packets: self.packets - other.packets,
            flows: self.flows - other.flows,
        }
    }
}

impl Sum for Counters {
    fn sum<I: Iterator<Item = Self>>(addends: I) -> Self {
        addends.fold(Self::default(), |mut sum, addend| {
            sum += addend;
            sum
        })
    }
}
