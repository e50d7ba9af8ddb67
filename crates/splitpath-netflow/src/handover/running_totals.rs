//! Keeps a running total from being counted whole if another tap may have counted its predecessor.

use crate::counters::CounterLayout;
use crate::message::EXPORT_TIME_RESOLUTION_MS;
use crate::session_table::{SessionEntry, SessionKey};
use crate::{Collector, Defect, DefectKind, Output};
use splitpath_record::SourceQuality;

/// Returns whether the session `key` may have counters that include those of earlier records.
pub(super) fn has_totals(collector: &Collector, key: SessionKey) -> bool {
    let has_running_totals = collector.settings.options.may_have_running_totals();
    let templates = collector.sessions.entries[&key].session.templates.values();
    let mut layouts = templates
        .filter(|template| !template.is_options())
        .filter_map(|template| CounterLayout::from_template(template, has_running_totals))
        .peekable();
    layouts.peek().is_none() || layouts.any(|layout| layout.has_totals || layout.is_forward_initiator())
}

/// Declares that another tap has counted flows of the session `key` that `collector` has never seen, in messages up to
/// `export_ms`.
pub(super) fn mark_flows_unknown(collector: &mut Collector, key: SessionKey, export_ms: u64) {
    if has_totals(collector, key) {
        mark_totals_unknown(collector, export_ms);
    }
    let table = &mut collector.interim_table;
    table.evicted_until_ms = table.evicted_until_ms.max(export_ms);
}

/// Declares that another tap has counted running totals up to `export_ms`, which `collector` has never seen.
pub(super) fn mark_totals_unknown(collector: &mut Collector, export_ms: u64) {
    let table = &mut collector.interim_table;
    table.evicted_until_ms = table.evicted_until_ms.max(export_ms);
    table.counted_elsewhere_until_ms = table
        .counted_elsewhere_until_ms
        .max(export_ms + EXPORT_TIME_RESOLUTION_MS);
}

/// Like `mark_flows_unknown`, where those messages may also have continued the flows that `collector` knows.
pub(super) fn discard_flows(collector: &mut Collector, key: SessionKey, export_ms: u64) {
    if has_totals(collector, key) {
        collector.interim_table.mark_incomplete(export_ms);
    }
    collector.interim_table.deltas = Default::default();
    mark_flows_unknown(collector, key, export_ms);
}

/// Reports the totals that `collector` has not counted since the previous call.
#[inline]
pub fn report_uncounted_totals(collector: &mut Collector, output: &mut dyn Output) {
    let end_times_ms = std::mem::take(&mut collector.interim_table.uncounted_end_times_ms);
    let Some((first_end_ms, last_end_ms)) = end_times_ms.iter().min().zip(end_times_ms.iter().max()) else {
        return;
    };
    // The lost part of a flow is no longer than the records that the previous tap has counted.
    let measure_span_ms = |entry: &SessionEntry| {
        let export_ms = entry.session.sequence.get_newest()?.time.unix_ms;
        let time_ms = entry.session.profile.estimate_event_times(export_ms..export_ms)?;
        Some(time_ms.end - time_ms.start)
    };
    let max_duration_ms = collector.sessions.entries.values().filter_map(measure_span_ms).max();
    output.report_defect(&Defect {
        kind: DefectKind::Loss(&SourceQuality {
            lost_records: end_times_ms.len() as u64,
            ..SourceQuality::default()
        }),
        cause: "running totals were not counted, because it is unknown how much of them the previous tap saved",
        content: &[],
        time_ms: Some(first_end_ms.saturating_sub(max_duration_ms.unwrap_or(0))..last_end_ms + 1),
    });
}
