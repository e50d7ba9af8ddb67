//! Groups the counters, and divides them into the joined labels and `pending`.

use std::cmp::Reverse;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use splitpath_record::time::{INTERVAL_MS, MINUTE_MS, align_down};
use splitpath_record::{Direction, TapId};

use super::{LabelSums, LinkCounters, PENDING_LABEL, ProvisionalPlan, ProvisionalRow};
use crate::range::{Dimension, QueryError};
use crate::units::compute_rate;

/// Enough for 6 hours of 100 links by minute and direction.
const MAX_ROW_COUNT: usize = 120_000;

/// The start of a minute or an interval, with a link and a direction.
pub(super) type CounterKey = (u64, TapId, Direction);

/// A field that the report is not grouped by is `None`.
#[derive(PartialEq, Eq, Hash)]
struct GroupKey<'a> {
    period_ms: Option<u64>,
    tap: Option<TapId>,
    direction: Option<Direction>,
    label: Option<&'a str>,
}

struct Groups<'a> {
    plan: &'a ProvisionalPlan,
    bytes: FxHashMap<GroupKey<'a>, i128>,
}

impl<'a> Groups<'a> {
    fn add_bytes(&mut self, (time_ms, tap, direction): CounterKey, label: &'a str, bytes: i128) {
        let options = &self.plan.options;
        let is_selected = options.direction.is_none_or(|filter| filter == direction)
            && options.label.as_ref().is_none_or(|filter| filter == label);
        if is_selected && bytes != 0 && self.bytes.len() <= MAX_ROW_COUNT {
            let key = GroupKey {
                period_ms: options.step.map(|_| align_down(time_ms, self.plan.unit_ms)),
                tap: options.is_grouped_by(Dimension::Link).then_some(tap),
                direction: options.is_grouped_by(Dimension::Direction).then_some(direction),
                label: options.is_grouped_by(Dimension::Label).then_some(label),
            };
            *self.bytes.entry(key).or_default() += bytes;
        }
    }
}

fn sum_counters(plan: &ProvisionalPlan, links: &[LinkCounters]) -> FxHashMap<CounterKey, i128> {
    let mut counters = FxHashMap::default();
    for link in links {
        let minutes = link
            .minutes
            .iter()
            .flat_map(|minutes| minutes.range(plan.range.time_ms.clone()));
        for (&minute_ms, bytes) in minutes {
            let time_ms = align_down(minute_ms, plan.unit_ms.min(INTERVAL_MS));
            for direction in [Direction::In, Direction::Out, Direction::Unknown] {
                if let bytes @ 1.. = bytes[direction as usize] {
                    *counters.entry((time_ms, link.tap, direction)).or_default() += bytes.cast_signed();
                }
            }
        }
    }
    counters
}

pub(super) fn build_rows(
    plan: &ProvisionalPlan,
    links: &[LinkCounters],
    joined: &[Arc<LabelSums>],
) -> Result<Vec<ProvisionalRow>, QueryError> {
    let counters = sum_counters(plan, links);
    let iter_cells = || joined.iter().flat_map(|sums| sums.iter_cells());
    let mut pending = counters.clone();
    for (key, _, labelled_bytes) in iter_cells() {
        pending.entry(key).and_modify(|bytes| *bytes -= labelled_bytes);
    }
    // The join has more than the counters until a correction has applied a withdrawal. Its labels are then left out.
    pending.retain(|_, bytes| *bytes >= 0);
    let mut groups = Groups {
        plan,
        bytes: FxHashMap::default(),
    };
    for (key, label, bytes) in iter_cells().filter(|(key, ..)| pending.contains_key(key)) {
        groups.add_bytes(key, label, bytes);
    }
    for (key, bytes) in counters {
        groups.add_bytes(key, PENDING_LABEL, pending.get(&key).copied().unwrap_or(bytes));
    }
    if groups.bytes.len() > MAX_ROW_COUNT {
        return Err(QueryError(format!(
            "the result exceeds the limit of {MAX_ROW_COUNT} rows: use a shorter range, a longer step or a filter"
        )));
    }
    Ok(convert_to_rows(groups, links))
}

fn convert_to_rows(Groups { plan, bytes }: Groups, links: &[LinkCounters]) -> Vec<ProvisionalRow> {
    let names: FxHashMap<_, Arc<str>> = links.iter().map(|link| (link.tap, link.name.as_str().into())).collect();
    let mut times = FxHashMap::<u64, Arc<str>>::default();
    let create_row = |(key, bytes): (GroupKey, i128)| {
        let period_ms =
            (key.period_ms).map_or(plan.range.time_ms.clone(), |start_ms| start_ms..start_ms + plan.unit_ms);
        // A few seconds of a period would give a rate that is far off.
        let end_ms = match period_ms.contains(&plan.now_ms) {
            true => plan.now_ms.max(period_ms.start + MINUTE_MS),
            false => period_ms.end,
        };
        let format_start = |start_ms| {
            let format_time = || plan.range.format_local_time(start_ms).into();
            times.entry(start_ms).or_insert_with(format_time).clone()
        };
        let row = ProvisionalRow {
            time: key.period_ms.map(format_start),
            link: key.tap.map(|tap| names[&tap].clone()),
            direction: key.direction,
            label: key.label.map(Arc::from),
            bytes,
            bits_per_second: compute_rate(bytes, end_ms - period_ms.start),
        };
        (key.period_ms, Reverse(bytes), row)
    };
    let mut rows = Vec::from_iter(bytes.into_iter().filter(|(_, bytes)| *bytes != 0).map(create_row));
    rows.sort_unstable();
    rows.into_iter().map(|(.., row)| row).collect()
}
