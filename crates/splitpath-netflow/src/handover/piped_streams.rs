//! Makes an IPFIX stream that is piped in again give the same records, so that they are left out, or restore withdrawn ones.

use crate::Collector;
use crate::interim::InterimTable;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Each stream is identified by the digest of its first message.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PipedStreams {
    /// The stream that began the continued flows.
    first_digest: Option<u64>,
    /// The latest stream, with the encoded interim table before it.
    latest: Option<(u64, Bytes)>,
}

impl PipedStreams {
    /// If the stream that begins with `message` is the first or the latest one, gives `collector` the flows before it.
    pub fn begin_stream(&mut self, collector: &mut Collector, message: &[u8]) {
        let digest = xxhash_rust::xxh3::xxh3_64(message);
        let has_sockets = collector.sessions.entries.keys().any(|key| key.address.is_some());
        let latest = self.latest.take().filter(|latest| latest.0 == digest);
        if !collector.interim_table.has_totals() && !collector.has_continued_flows() {
            self.first_digest = Some(digest);
        } else if has_sockets {
            // The table has their flows too.
        } else if let Some(table) = latest.and_then(|(_, table)| InterimTable::decode(&table)) {
            collector.interim_table = table;
        } else if self.first_digest == Some(digest) {
            collector.interim_table = InterimTable::default();
        }
        self.latest = (!has_sockets).then(|| (digest, collector.interim_table.encode()));
        (collector.interim_table.recent_increases.get_or_insert_default()).begin_run();
    }
}
