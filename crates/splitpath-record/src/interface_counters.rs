//! What a router's own interface counters say about a link.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The increase of a link's interface counters in one interval. The arrays have the inbound value first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CounterSample {
    /// With the link layer's framing, if the router counts it.
    pub byte_counts: [u64; 2],
    pub packet_counts: Option<[u64; 2]>,
    /// For 32-bit counters, the bytes from which a wrap can be unnoticed.
    pub wrap_byte_count: Option<u64>,
    /// Every interface had its confirmed name, and equal counters in two polls that enclose the interval.
    pub is_outage: bool,
}

/// The samples of one link, by the start of their interval.
pub type CounterSamples = BTreeMap<u64, CounterSample>;
