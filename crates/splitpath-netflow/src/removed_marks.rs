//! Frozen types of the gap marks that 0.4.0 kept in order to retract them. They are read and discarded, so its open marks stay.

use crate::reported_gaps::ReportedGap;
use crate::sequence::{ContentDigest, MessageSummary};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WithdrawnGap {
    gap: crate::file_messages::MessageRange,
    time_ms: Range<u64>,
    is_marked: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct LiveGap {
    domain: u32,
    gap: ReportedGap,
    follows_file: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LiveGaps {
    final_ids: BTreeSet<[ContentDigest; 2]>,
    borders: BTreeMap<ContentDigest, bool>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LiveSequences {
    ends: BTreeMap<(u32, Option<IpAddr>), MessageSummary>,
    starts: BTreeMap<u32, (Option<IpAddr>, Option<MessageSummary>)>,
    gaps: Vec<LiveGap>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Succession {
    marked_ms: Range<u64>,
    export_ms: u64,
    is_initial: bool,
    is_matched: bool,
    unscaled_traffic: Option<(Range<u64>, u128)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct AddressChange {
    export_ms: u64,
    sequence: Option<u32>,
    marked_ms: Option<Range<u64>>,
}
