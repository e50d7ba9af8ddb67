//! Decides what the live track sums or publishes next. No I/O and no clock.

use splitpath_state::ClusterState;
use splitpath_state::processing::{
    Span, Track, find_hour_awaiting_withdrawal, find_publishable_hours, get_closed_until_ms,
};
use std::ops::Range;

/// Bounds the size of a publication after a long loss.
const MAX_NOTED_HOUR_COUNT: usize = 31 * 24;
pub(super) const CLOSING_REASON: &str = "hour closed";

pub(super) enum PublicationStep<'a> {
    /// Publishes consecutive hours that are summed. One span has closed each part.
    Publish {
        parts_ms: Vec<Range<u64>>,
        reason: &'static str,
    },
    /// Sums `span`, and prepares the publication of `closing_ms` meanwhile.
    Sum {
        span: &'a Span,
        closing_ms: Option<Range<u64>>,
    },
}

pub(super) fn plan_publication(state: &ClusterState) -> Option<PublicationStep<'_>> {
    let processing = &state.processing;
    let withheld_from_ms = find_hour_awaiting_withdrawal(state).unwrap_or(u64::MAX);
    let Some(hours_ms) = find_publishable_hours(state).filter(|hours_ms| hours_ms.start < withheld_from_ms) else {
        let span = processing.live.spans.front().filter(|span| span.totals.is_complete())?;
        let closing_ms = find_closing_hours(state, span);
        return Some(PublicationStep::Sum { span, closing_ms });
    };
    let mut hours_ms = hours_ms.start..hours_ms.end.min(withheld_from_ms);
    let reason = if processing.republished_from_ms.is_some() {
        "corrections pending at the upgrade"
    } else {
        let mut noted_hours_ms = processing.losses.list_noted_hours(&hours_ms).into_iter();
        hours_ms.end = noted_hours_ms.nth(MAX_NOTED_HOUR_COUNT).unwrap_or(hours_ms.end);
        CLOSING_REASON
    };
    let mut parts_ms = divide_hours(&processing.live, hours_ms.clone());
    // The hours after the last sums have no records, and are published too.
    let end_ms = parts_ms.last().map_or(hours_ms.start, |part_ms| part_ms.end);
    parts_ms.extend((end_ms < hours_ms.end).then_some(end_ms..hours_ms.end));
    Some(PublicationStep::Publish { parts_ms, reason })
}

/// Divides `hours_ms` into the ranges that one span each has closed, so that only one is decoded at a time.
fn divide_hours(track: &Track, hours_ms: Range<u64>) -> Vec<Range<u64>> {
    let mut start_ms = hours_ms.start;
    let ends_ms = track
        .closed_hours
        .iter()
        .map(|closed| closed.until_ms.clamp(hours_ms.start, hours_ms.end));
    ends_ms
        .map(|end_ms| std::mem::replace(&mut start_ms, end_ms)..end_ms)
        .filter(|range| !range.is_empty())
        .collect()
}

/// Returns the hours that can be published as soon as `span` is summed, unless any hour waits for something else.
fn find_closing_hours(state: &ClusterState, span: &Span) -> Option<Range<u64>> {
    let processing = &state.processing;
    let [start_ms, end_ms] =
        [span.time_ms.start, span.time_ms.end].map(|time_ms| get_closed_until_ms(time_ms, &state.settings.join));
    let is_unobstructed = start_ms == state.archive.published_until_ms
        && processing.republished_from_ms.is_none()
        && processing.find_withheld_hour().is_none_or(|hour_ms| hour_ms >= end_ms)
        && find_hour_awaiting_withdrawal(state).is_none_or(|hour_ms| hour_ms >= end_ms)
        && processing.losses.list_noted_hours(&(start_ms..end_ms)).len() <= MAX_NOTED_HOUR_COUNT;
    (start_ms < end_ms && is_unobstructed).then_some(start_ms..end_ms)
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::time::HOUR_MS;
    use splitpath_state::processing::testing::{StateFixture, get_close_ms};

    fn find_published_hours(state: &ClusterState) -> Option<Range<u64>> {
        match plan_publication(state)? {
            PublicationStep::Publish { parts_ms, .. } => {
                Some(parts_ms[0].start / HOUR_MS..parts_ms.last()?.end / HOUR_MS)
            }
            PublicationStep::Sum { .. } => None,
        }
    }

    #[test]
    fn summed_hours_are_published_up_to_the_first_pending_withdrawal() {
        let mut fixture = StateFixture::with_hours(1);
        assert!(plan_publication(&fixture.state).is_none());
        (2..=4).for_each(|hour_index| fixture.process_until(get_close_ms(hour_index)));
        assert_eq!(find_published_hours(&fixture.state), Some(1..4));
        fixture.withdraw_records(2 * HOUR_MS..3 * HOUR_MS);
        assert_eq!(find_published_hours(&fixture.state), Some(1..2));
        fixture.publish_until(2).unwrap();
        assert_eq!(find_published_hours(&fixture.state), None);
    }
}
