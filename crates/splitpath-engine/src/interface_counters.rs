//! The requests that save a link's interface counters.

use serde::{Deserialize, Serialize};
use splitpath_record::CounterSamples;
use splitpath_record::time::format_time;
use splitpath_runtime::{Access, Lane, Rpc, define_rpc};
use splitpath_state::{Rejection, RequestId};
use std::time::Duration;

/// Covers the new versions of [`MAX_COUNTER_HOUR_COUNT`] hours.
pub const COUNTERS_TIMEOUT: Duration = Duration::from_secs(60);
/// The hours of one request, and so of one publication.
pub const MAX_COUNTER_HOUR_COUNT: usize = 73;

/// Replaces the samples of the same intervals. Succeeds once they are stored, and their published hours are checked.
#[derive(Clone, Serialize, Deserialize)]
pub struct ImportCounters {
    pub link: String,
    pub samples: CounterSamples,
    #[serde(with = "splitpath_record::since_v6")]
    pub request_id: Option<RequestId>,
}

impl Rpc for ImportCounters {
    const METHOD: u16 = 340;
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Admin;
    type Response = Result<(), Rejection>;

    fn describe_action(&self) -> String {
        let from = format_time(self.samples.keys().next().copied().unwrap_or(0));
        let (link, sample_count) = (&self.link, self.samples.len());
        format!("ImportCounters {{ link: {link:?}, from: {from}, sample_count: {sample_count} }}")
    }
}

/// Adds the samples of intervals that have none. Returns the time before which they are in published versions.
/// The tap repeats the others, because only the leader's memory has them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ReportPolls {
    pub link: String,
    pub samples: CounterSamples,
    /// Why the last poll has failed.
    pub failure: Option<String>,
}

define_rpc!(ReportPolls => Result<u64, Rejection>, method = 341, lane = Bulk, access = Tap);
