//! Counts records that arrived too late to be joined.

use super::Holder;
use crate::protocol::{CountUnjoined, Page};
use anyhow::Result;
use splitpath_classify::{ONE_SIDED_LABEL, OVERLOAD_LABEL};
use splitpath_record::{Record, decode_block};
use splitpath_report::{Counters, FlowOutcome, Totals};
use splitpath_runtime::WorkClass;
use std::sync::Arc;

impl Holder {
    /// Adds no flows: without the join, it is unknown whether a record continues a flow that is already counted.
    pub(super) async fn count_unjoined(
        self: Arc<Self>,
        CountUnjoined(selection): CountUnjoined,
    ) -> Result<Page<Totals>> {
        let Page { end_sequence, content: blocks } = self.read_chunk(&selection).await?;
        let count_records = move || {
            let (mut totals, tap) = (Totals::default(), selection.stream.tap);
            let one_sided = (totals.intern_class(ONE_SIDED_LABEL, ONE_SIDED_LABEL), FlowOutcome::OneSided);
            let bypassed = (totals.intern_class(OVERLOAD_LABEL, OVERLOAD_LABEL), FlowOutcome::Bypassed);
            let mut add_record = |record: &Record| {
                let (class, outcome) = if record.is_bypassed { bypassed } else { one_sided };
                let counters =
                    Counters { bytes: record.byte_count.into(), packets: record.packet_count.into(), flows: 0 };
                totals.add_traffic(record.start_ms, tap, record.direction, class, counters);
                totals.add_outcome(record.start_ms, tap, outcome, counters);
            };
            blocks.iter().try_for_each(|(_, block)| decode_block(block, &mut add_record))?;
            Ok(Page { end_sequence, content: totals })
        };
        self.services.environment.run_blocking(WorkClass::Compute, count_records).await
    }
}
