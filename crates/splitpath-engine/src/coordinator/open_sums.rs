//! Stores the sums of the open hours without rewriting the intervals that have ended (journal/design/totals.md).

use super::sums::{HourSums, split_last_addend};
use crate::services::Services;
use anyhow::Result;
use futures::future::{try_join_all, try_join3};
use splitpath_record::JoinSettings;
use splitpath_report::{HourContent, Interval};
use splitpath_runtime::get_limits;
use splitpath_state::ClusterState;
use splitpath_state::processing::{BlobPurpose, SpanSum, StoredSums, get_closed_until_ms};
use std::collections::BTreeMap;

/// Ended intervals are rewritten with the others until they have `target_page_bytes` divided by this.
const MIN_PART_DIVISOR: usize = 8;

/// The open hours as the coordinator last stored them: the sum of `ended_parts` and `recent`.
#[derive(Default)]
pub(super) struct OpenSums {
    stored: StoredSums,
    /// For each hour, the parts that hold only traffic of ended intervals. A later change of it stays in `recent`.
    ended_parts: BTreeMap<u64, StoredSums>,
    pub recent: HourSums,
}

impl OpenSums {
    /// Returns the sums of the live track of `state`. After an election or a correction, it reads their last addend.
    pub async fn update_to(self, services: &Services, state: &ClusterState) -> Result<Self> {
        let track = &state.processing.live;
        if self.stored == track.open_hours {
            return Ok(self);
        }
        let (ended_blobs, recent_blobs) = split_last_addend(&track.open_hours);
        // Only the first open hour can have ended intervals.
        let hour_start_ms = get_closed_until_ms(track.summed_until_ms, &state.settings.join);
        Ok(Self {
            stored: track.open_hours.clone(),
            ended_parts: [(hour_start_ms, ended_blobs.to_vec())].into(),
            recent: HourSums::load_blobs(services, recent_blobs).await?,
        })
    }

    /// Returns the addends of the hours before `until_ms`: those that are stored, and a copy of the last one.
    pub fn split_hours(&self, until_ms: u64) -> (StoredSums, HourSums) {
        let blobs = self.ended_parts.range(..until_ms).flat_map(|(_, blobs)| blobs);
        let recent = (self.recent.0.range(..until_ms)).map(|(&hour_start_ms, hour)| (hour_start_ms, hour.clone()));
        (blobs.cloned().collect(), HourSums(recent.collect()))
    }

    /// Stores the sums of the input before `purpose.time_ms`. Also returns the hours that are still open.
    pub async fn store_span(
        self,
        services: &Services,
        purpose: BlobPurpose,
        settings: &JoinSettings,
    ) -> Result<(SpanSum, Self)> {
        let Self {
            ended_parts: mut parts,
            recent: mut hours,
            ..
        } = self;
        let end_ms = purpose.time_ms;
        let closed_until_ms = get_closed_until_ms(purpose.time_ms, settings);
        let current_interval = Interval::from_time_ms(end_ms.saturating_sub(settings.get_lookahead_ms()));
        let min_bytes = get_limits().target_page_bytes / MIN_PART_DIVISOR;
        let mut part_writes = Vec::new();
        for (&hour_start_ms, hour) in &mut hours.0 {
            if let Some(totals) = hour.totals.take_traffic_before(current_interval, min_bytes) {
                let part = HourSums(
                    [(
                        hour_start_ms,
                        HourContent {
                            totals,
                            ..HourContent::new(hour_start_ms)
                        },
                    )]
                    .into(),
                );
                part_writes.push(async move { Ok((hour_start_ms, part.store_blobs(services, purpose).await?)) });
            }
        }
        let recent = HourSums(hours.0.split_off(&closed_until_ms));
        let (new_parts, recent_blobs, closed_blobs) = try_join3(
            try_join_all(part_writes),
            recent.clone().store_blobs(services, purpose),
            hours.store_blobs(services, purpose),
        )
        .await?;
        for (hour_start_ms, blobs) in new_parts {
            tracing::debug!(hour_start_ms, blob_count = blobs.len(), "stored ended intervals");
            parts.entry(hour_start_ms).or_default().extend(blobs);
        }
        let ended_parts = parts.split_off(&closed_until_ms);
        let stored: StoredSums = ended_parts.values().flatten().cloned().chain(recent_blobs).collect();
        let closed_hours = parts.into_values().flatten().chain(closed_blobs).collect();
        Ok((
            SpanSum {
                end_ms,
                open_hours: stored.clone(),
                closed_hours,
            },
            Self {
                stored,
                ended_parts,
                recent,
            },
        ))
    }
}
